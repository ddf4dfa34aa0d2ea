package s3api

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// field is a decoded query parameter, a header or a field of a form.
type field struct{ name, value string }

func compareFieldNames(left, right field) int { return cmp.Compare(left.name, right.name) }

func findValue(fields []field, name string) string {
	index := slices.IndexFunc(fields, func(candidate field) bool { return strings.EqualFold(candidate.name, name) })
	if index < 0 {
		return ""
	}
	return fields[index].value
}

func listFields(values map[string][]string) (fields []field) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		fields = append(fields, field{name, values[name][0]})
	}
	return fields
}

// rawRequest is a request whose fields are sent in their order and spelling, and may repeat.
type rawRequest struct {
	method, path  string
	query, header []field
	body          string
	// isChunked adds Transfer-Encoding, whether or not header has Content-Length.
	isChunked bool
}

func (r rawRequest) formatTarget() string {
	var parameters []string
	for _, parameter := range r.query {
		parameters = append(parameters, escapeKey(parameter.name)+"="+escapeKey(parameter.value))
	}
	return r.path + "?" + strings.Join(parameters, "&")
}

func (c client) sendRawRequest(request rawRequest) reply {
	_, host, _ := strings.Cut(c.endpoint, "://")
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s HTTP/1.1\r\nHost: %s\r\n", request.method, request.formatTarget(), host)
	// The sender is not the client that resets the bucket, whose later dates would supersede a repeated signature.
	text.WriteString("X-Forwarded-For: 192.0.2.1\r\n")
	for _, header := range request.header {
		fmt.Fprintf(&text, "%s: %s\r\n", header.name, header.value)
	}
	if request.isChunked {
		fmt.Fprintf(&text, "Transfer-Encoding: chunked\r\n\r\n%s", encodeChunk(request.body))
	} else {
		fmt.Fprintf(&text, "\r\n%s", request.body)
	}
	connection := c.dial()
	defer connection.socket.Close()
	connection.writeText(text.String())
	return connection.readReply()
}

func encodeChunk(body string) string { return fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body) }

// signVersion4 signs every header of request with aws-sdk-go-v2, and leaves the body unsigned.
func (c client) signVersion4(request rawRequest, isPresigned bool) rawRequest {
	const payloadHash = "UNSIGNED-PAYLOAD"
	signed := newUnsignedRequest(c.t, request.method, c.endpoint+request.formatTarget(), request.body)
	for _, header := range request.header {
		signed.Header.Add(header.name, header.value)
	}
	if isPresigned {
		signed.URL.RawQuery += "&X-Amz-Expires=3600"
		address, _, err := newSigner().PresignHTTP(c.t.Context(), c.credentials, signed,
			payloadHash, "s3", "us-east-1", time.Now())
		require.NoError(c.t, err)
		signed.URL, err = url.Parse(address)
		require.NoError(c.t, err)
		for name := range signed.URL.Query() {
			signed.Header.Del(name) // The signer has moved it into the query.
		}
	} else {
		signed.Header.Set("X-Amz-Content-Sha256", payloadHash)
		c.signRequest(signed, request.body)
	}
	request.query, request.header = listFields(signed.URL.Query()), listFields(signed.Header)
	return request
}

// signVersion2 signs request as botocore does. Its query and header must be sorted, and the query
// must consist of subresources.
func (c client) signVersion2(request rawRequest, isPresigned bool) rawRequest {
	date := time.Now().UTC().Format(http.TimeFormat)
	if isPresigned {
		date = strconv.FormatInt(time.Now().Add(time.Hour).Unix(), 10)
	}
	return c.signVersion2At(request, date, isPresigned)
}

func (c client) signVersion2At(request rawRequest, date string, isPresigned bool) rawRequest {
	lines := []string{
		request.method, findValue(request.header, "Content-MD5"), findValue(request.header, "Content-Type"), date,
	}
	for _, header := range request.header {
		if name := strings.ToLower(header.name); strings.HasPrefix(name, "x-amz-") {
			lines = append(lines, name+":"+header.value)
		}
	}
	resource, separator := request.path, "?"
	for _, parameter := range request.query {
		resource, separator = resource+separator+parameter.name, "&"
		if parameter.value != "" {
			resource += "=" + parameter.value
		}
	}
	id, signature := c.credentials.AccessKeyID, c.computeVersion2Signature(strings.Join(append(lines, resource), "\n"))
	if isPresigned {
		request.query = slices.Concat(request.query,
			[]field{{"AWSAccessKeyId", id}, {"Expires", date}, {"Signature", signature}})
	} else {
		request.header = slices.Concat(request.header,
			[]field{{"Date", date}, {"Authorization", "AWS " + id + ":" + signature}})
	}
	return request
}

// signVersion2Policy returns the fields that authenticate a form.
func (c client) signVersion2Policy(conditions []any) map[string]string {
	document, err := json.Marshal(map[string]any{
		"expiration": time.Now().Add(time.Hour).UTC(),
		"conditions": append(conditions, map[string]string{"bucket": c.bucket}),
	})
	require.NoError(c.t, err)
	policy := base64.StdEncoding.EncodeToString(document)
	return map[string]string{
		"AWSAccessKeyId": c.credentials.AccessKeyID, "policy": policy, "signature": c.computeVersion2Signature(policy),
	}
}

func (c client) computeVersion2Signature(message string) string {
	mac := hmac.New(sha1.New, []byte(c.credentials.SecretAccessKey))
	mac.Write([]byte(message))
	return base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// newRawRequest declares the length of body, unless that is empty.
func (c client) newRawRequest(method, key, body string, query []field, header ...field) rawRequest {
	if body != "" {
		header = append(header, field{"Content-Length", strconv.Itoa(len(body))})
	}
	slices.SortFunc(header, compareFieldNames)
	return rawRequest{method: method, path: "/" + c.bucket + "/" + key, query: query, header: header, body: body}
}
