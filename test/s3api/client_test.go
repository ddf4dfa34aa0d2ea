package s3api

import (
	"cmp"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// The digests of the body "hello".
const (
	helloETag      = `"5d41402abc4b2a76b9719d911017c592"`
	helloMD5       = "XUFAKrxLKna5cZ2REBfFkg=="
	helloCRC32     = "NhCmhg=="
	helloCRC64NVME = "M3eFcAZSQlc="
)

// client sends requests for one bucket to one gateway. Its with* methods return changed copies.
type client struct {
	*environment
	t      testing.TB
	bucket string
	// endpoint and otherEndpoint are two gateways of the cluster.
	endpoint, otherEndpoint string
	// credentials are empty for an anonymous client.
	credentials aws.Credentials
	region      string
	clockOffset time.Duration
}

func (c client) withNewBucket() client {
	c.bucket = "bucket-" + strings.ToLower(rand.Text())
	c.send("PUT", "", "").expectStatus(200)
	return c
}

func (c client) withCredentials(credentials aws.Credentials) client {
	c.credentials = credentials
	return c
}

func (c client) withoutCredentials() client { return c.withCredentials(aws.Credentials{}) }

func (c client) withOtherGateway() client {
	c.endpoint, c.otherEndpoint = c.otherEndpoint, c.endpoint
	return c
}

// newSDK returns aws-sdk-go-v2 with the checksum settings that config.LoadDefaultConfig selects.
func (c client) newSDK() *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &c.endpoint, Region: "us-east-1", HTTPClient: c.httpClient,
		Credentials:                credentials.StaticCredentialsProvider{Value: c.credentials},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
}

// newRequest signs a request. target is an escaped key and query; headers have the form "Name: value".
func (c client) newRequest(method, target, body string, headers ...string) *http.Request {
	request := newUnsignedRequest(c.t, method, c.endpoint+"/"+c.bucket+"/"+target, body, headers...)
	c.signRequest(request, body)
	return request
}

func (c client) signRequest(request *http.Request, body string) {
	if !c.credentials.HasKeys() {
		return
	}
	digest := sha256.Sum256([]byte(body))
	payloadHash := cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), hex.EncodeToString(digest[:]))
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	// The signer rewrites "?uploads" as "?uploads=".
	rawQuery := request.URL.RawQuery
	require.NoError(c.t, newSigner().SignHTTP(c.t.Context(), c.credentials, request,
		payloadHash, "s3", cmp.Or(c.region, "us-east-1"), time.Now().Add(c.clockOffset)))
	request.URL.RawQuery = rawQuery
}

// presignURL returns a URL that is valid for one minute and signs the given headers.
func (c client) presignURL(method, target string, headers ...string) string {
	request := newUnsignedRequest(c.t, method, c.endpoint+"/"+c.bucket+"/"+target, "", headers...)
	request.URL.RawQuery = strings.TrimPrefix(request.URL.RawQuery+"&X-Amz-Expires=60", "&")
	signed, _, err := newSigner().PresignHTTP(c.t.Context(), c.credentials, request,
		"UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now().Add(c.clockOffset))
	require.NoError(c.t, err)
	return signed
}

func newSigner() *v4.Signer {
	return v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
}

func newUnsignedRequest(t testing.TB, method, address, body string, headers ...string) *http.Request {
	request, err := http.NewRequestWithContext(t.Context(), method, address, strings.NewReader(body))
	require.NoError(t, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Add(name, value)
	}
	return request
}

func (c client) send(method, target, body string, headers ...string) reply {
	c.t.Helper()
	return c.sendRequest(c.newRequest(method, target, body, headers...))
}

func (c client) sendToURL(method, address, body string, headers ...string) reply {
	c.t.Helper()
	return c.sendRequest(newUnsignedRequest(c.t, method, address, body, headers...))
}

func (c client) sendRequest(request *http.Request) reply {
	c.t.Helper()
	response, err := c.httpClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	return readReply(c.t, response)
}

func (c client) putKeys(keys ...string) {
	c.t.Helper()
	for _, key := range keys {
		c.send("PUT", escapeKey(key), key).expectStatus(200)
	}
}

func (c client) enableVersioning() {
	c.send("PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>").
		expectStatus(200)
}

// reply is a complete response.
type reply struct {
	t      testing.TB
	status int
	header http.Header
	body   string
}

func readReply(t testing.TB, response *http.Response) reply {
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return reply{t: t, status: response.StatusCode, header: response.Header, body: string(body)}
}

func (r reply) expectStatus(status int) reply {
	r.t.Helper()
	require.Equal(r.t, status, r.status, "%.1000s", r.body)
	return r
}

func (r reply) expectError(status int, code string) reply {
	r.t.Helper()
	require.Equal(r.t, []string{code}, r.expectStatus(status).findTexts("Code"), r.body)
	require.Equal(r.t, r.header.Values("X-Amz-Request-Id"), r.findTexts("RequestId"))
	return r
}

func (r reply) expectBody(body string) reply {
	r.t.Helper()
	require.True(r.t, r.status/100 == 2 && r.body == body,
		"status %d, body of %d bytes %.300q, expected %d bytes %.300q", r.status, len(r.body), r.body, len(body), body)
	return r
}

// expectHeader requires that the header is absent if value is empty.
func (r reply) expectHeader(name, value string) reply {
	r.t.Helper()
	require.Equal(r.t, value, r.header.Get(name), name)
	require.Equal(r.t, value == "", r.header.Values(name) == nil, name)
	return r
}

func (r reply) expectTexts(path string, texts ...string) reply {
	r.t.Helper()
	require.Equal(r.t, texts, r.findTexts(path), "%s in %.2000s", path, r.body)
	return r
}

// findTexts returns the text of each XML element at path, such as "Contents/Key", below the root.
func (r reply) findTexts(path string) (texts []string) {
	var openElements []string
	var text string
	for decoder := xml.NewDecoder(strings.NewReader(r.body)); ; {
		token, err := decoder.Token()
		if err != nil {
			require.ErrorIs(r.t, err, io.EOF)
			return texts
		}
		switch token := token.(type) {
		case xml.StartElement:
			openElements, text = append(openElements, token.Name.Local), ""
		case xml.CharData:
			text += string(token)
		case xml.EndElement:
			if strings.Join(openElements[1:], "/") == path {
				texts = append(texts, text)
			}
			openElements = openElements[:len(openElements)-1]
		}
	}
}

func escapeKey(key string) string {
	return strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(key))
}

func computeContentMD5(body string) string {
	digest := md5.Sum([]byte(body))
	return base64.StdEncoding.EncodeToString(digest[:])
}

func generateBody(size int) string {
	body := make([]byte, size)
	rand.Read(body)
	return string(body)
}
