package sigv4

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awssigner "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"photostore/internal/cluster/model"
)

// The credentials and the time of the examples in the Amazon S3 API reference.
const (
	exampleKeyID  = "AKIAIOSFODNN7EXAMPLE"
	exampleSecret = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY"
	helloSHA256   = "2cf24dba5fb0a30e26e83b2ac5b9e29e1b161e5c1fa7425e73043362938b9824"
)

func getExampleTime() time.Time { return time.Date(2013, time.May, 24, 0, 0, 0, 0, time.UTC) }

func parseRawRequest(t require.TestingT, text string) *http.Request {
	request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
	require.NoError(t, err)
	return request
}

// transmitRequest returns request as a server receives it.
func transmitRequest(t require.TestingT, request *http.Request) *http.Request {
	var text strings.Builder
	require.NoError(t, request.Write(&text))
	return parseRawRequest(t, text.String())
}

// signWithSDK signs a PUT of "hello" by header or, if presigns is set, by a URL valid for 60 s.
func signWithSDK(t require.TestingT, target, payloadHash string, header http.Header, presigns bool) *http.Request {
	request, err := http.NewRequest(http.MethodPut, "http://localhost:9000"+target, strings.NewReader("hello"))
	require.NoError(t, err)
	request.Header = header
	signer := awssigner.NewSigner(func(options *awssigner.SignerOptions) { options.DisableURIPathEscaping = true })
	credentials := aws.Credentials{AccessKeyID: exampleKeyID, SecretAccessKey: exampleSecret}
	if !presigns {
		require.NoError(t,
			signer.SignHTTP(request.Context(), credentials, request, payloadHash, "s3", "eu-north-1", getExampleTime()))
		return transmitRequest(t, request)
	}
	request.URL.RawQuery += "&X-Amz-Expires=60"
	signedURL, _, err := signer.PresignHTTP(request.Context(), credentials,
		request, payloadHash, "s3", "eu-north-1", getExampleTime())
	require.NoError(t, err)
	request.URL, err = url.Parse(signedURL)
	require.NoError(t, err)
	return transmitRequest(t, request)
}

func verifyAndRead(request *http.Request, hostBucket string, now time.Time) (payload, trailer string, err error) {
	signature, err := ParseRequest(request)
	if err == nil && signature != nil {
		err = NewVerifier().Verify(request, signature, exampleSecret, hostBucket, now)
	}
	if err != nil {
		return "", "", err
	}
	body, err := NewBody(request, signature)
	if err != nil {
		return "", "", err
	}
	data, err := io.ReadAll(body)
	return string(data), body.GetTrailer(), err
}

func TestAcceptsEveryKeyAndQueryThatTheSDKSigns(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringOf(rapid.RuneFrom([]rune("ab/.%+ ;?#=&~*ä")))
		target := "/bucket/" + httpbinding.EscapePath(text.Draw(t, "key"), false) +
			"?uploads&prefix=" + httpbinding.EscapePath(text.Draw(t, "prefix"), true)
		header := http.Header{"X-Amz-Meta-Camera": {"a   b", "c"}, contentSHA256Header: {unsignedPayload}}
		request := signWithSDK(t, target, unsignedPayload, header, rapid.Bool().Draw(t, "presigns"))
		payload, _, err := verifyAndRead(request, "", getExampleTime())
		require.NoError(t, err)
		require.Equal(t, "hello", payload)
	})
}

func TestRefusesChangedRequests(t *testing.T) {
	cases := map[string]struct {
		change   func(*http.Request)
		expected model.Code
	}{
		"method": {func(r *http.Request) { r.Method = http.MethodDelete }, CodeSignatureDoesNotMatch},
		"key": {func(r *http.Request) {
			r.URL.Path, r.RequestURI = "/bucket/other", "/bucket/other"
		}, CodeSignatureDoesNotMatch},
		"query": {func(r *http.Request) { r.URL.RawQuery += "&acl;x" }, CodeSignatureDoesNotMatch},
		"host":  {func(r *http.Request) { r.Host = "localhost:9001" }, CodeSignatureDoesNotMatch},
		"signed header": {func(r *http.Request) {
			r.Header.Set("Content-Type", "text/html")
		}, CodeSignatureDoesNotMatch},
		"unsigned header": {func(r *http.Request) { r.Header.Set("X-Amz-Acl", "public-read") }, CodeAccessDenied},
		"second method":   {func(r *http.Request) { r.URL.RawQuery += "&Signature=x" }, model.CodeInvalidArgument},
	}
	for name, testCase := range cases {
		for _, presigns := range []bool{false, true} {
			header := http.Header{"Content-Type": {"image/jpeg"}, contentSHA256Header: {unsignedPayload}}
			request := signWithSDK(t, "/bucket/key?x-id=PutObject", unsignedPayload, header, presigns)
			testCase.change(request)
			_, _, err := verifyAndRead(request, "", getExampleTime())
			assert.Equal(t, testCase.expected, model.CodeOf(err), "%s, presigned %t", name, presigns)
		}
	}
}

func TestChecksTheTime(t *testing.T) {
	for _, testCase := range []struct {
		presigns bool
		age      time.Duration
		expected model.Code
	}{
		{false, 14 * time.Minute, ""},
		{false, 20 * time.Minute, CodeRequestTimeTooSkewed},
		{false, -20 * time.Minute, CodeRequestTimeTooSkewed},
		{true, time.Minute, ""},
		{true, time.Minute + time.Second, CodeAccessDenied},
		{true, -20 * time.Minute, CodeAccessDenied},
	} {
		request := signWithSDK(t, "/bucket/key", unsignedPayload,
			http.Header{contentSHA256Header: {unsignedPayload}}, testCase.presigns)
		_, _, err := verifyAndRead(request, "", getExampleTime().Add(testCase.age))
		assert.Equal(t, testCase.expected, model.CodeOf(err), "%+v", testCase)
	}
}

func TestVerifiesThePayloadHash(t *testing.T) {
	for payloadHash, expected := range map[string]model.Code{
		helloSHA256: "", emptySHA256: CodeContentSHA256Mismatch, "abc": model.CodeInvalidArgument,
	} {
		request := signWithSDK(t, "/bucket/key", payloadHash, http.Header{contentSHA256Header: {payloadHash}}, false)
		_, _, err := verifyAndRead(request, "", getExampleTime())
		assert.Equal(t, expected, model.CodeOf(err), payloadHash)
	}
}

func TestAcceptsAnUndeclaredPayloadHashAsCurlSignsIt(t *testing.T) {
	payload, _, err := verifyAndRead(signWithSDK(t, "/bucket/key", helloSHA256, http.Header{}, false),
		"", getExampleTime())
	require.NoError(t, err)
	assert.Equal(t, "hello", payload)
	for _, length := range []int64{5, -1} {
		request := signWithSDK(t, "/bucket/key", emptySHA256, http.Header{}, false)
		request.ContentLength = length
		_, _, err = verifyAndRead(request, "", getExampleTime())
		assert.Equal(t, CodeSignatureDoesNotMatch, model.CodeOf(err),
			"a signature over no body, and Content-Length %d", length)
	}
	request := signWithSDK(t, "/bucket/key", helloSHA256, http.Header{}, false)
	request.Body = io.NopCloser(strings.NewReader("jello"))
	signature, err := ParseRequest(request)
	require.NoError(t, err)
	assert.Equal(t, CodeSignatureDoesNotMatch,
		model.CodeOf(NewVerifier().Verify(request, signature, exampleSecret, "", getExampleTime())))
}

func TestVerifiesVersion2Examples(t *testing.T) {
	const (
		byHeader = "GET /photos/puppy.jpg HTTP/1.1\r\nHost: johnsmith.s3.amazonaws.com\r\nDate: Tue, 27 Mar 2007 " +
			"19:36:42 +0000\r\n" +
			"Authorization: AWS " + exampleKeyID + ":bWq2s1WEIj+Ydj0vQ697zp+IXMU=\r\n\r\n"
		byURL = "GET /photos/puppy.jpg?AWSAccessKeyId=" + exampleKeyID +
			"&Signature=NpgCjnDzrM%2BWFzoENXmpNDUsSn8%3D&Expires=1175139620 HTTP/1.1\r\n" +
			"Host: johnsmith.s3.amazonaws.com\r\n\r\n"
	)
	now := time.Date(2007, time.March, 27, 19, 40, 0, 0, time.UTC)
	for text, expected := range map[string]model.Code{
		byHeader: "",
		byURL:    "",
		strings.Replace(byHeader, "Date:", "X-Amz-Acl: private\r\nDate:", 1): CodeSignatureDoesNotMatch,
		strings.Replace(byURL, "?", "?acl&", 1):                              CodeSignatureDoesNotMatch,
		strings.Replace(byURL, "?", "?x-amz-acl=private&", 1):                CodeSignatureDoesNotMatch,
		strings.Replace(byURL, "1175139620", "1075139620", 1):                CodeAccessDenied,
		strings.Replace(byURL, "&Signature", "&Other", 1):                    CodeAccessDenied,
	} {
		_, _, err := verifyAndRead(parseRawRequest(t, text), "johnsmith", now)
		assert.Equal(t, expected, model.CodeOf(err), text)
	}
	strict := NewVerifier()
	strict.RefusesVersion2URLs = true
	for text, expected := range map[string]model.Code{byHeader: "", byURL: CodeAccessDenied} {
		request := parseRawRequest(t, text)
		signature, err := ParseRequest(request)
		require.NoError(t, err)
		code := model.CodeOf(strict.Verify(request, signature, exampleSecret, "johnsmith", now))
		assert.Equal(t, expected, code, text)
	}
}

func TestVerifiesPolicySignatures(t *testing.T) {
	// The signatures of the policy "e30=" were computed with Python's hmac module.
	for _, fields := range []map[string]string{
		{"awsaccesskeyid": exampleKeyID, "signature": "4QWH4O9CWtowYUW+X4P2gZ/6fNc="},
		{
			"x-amz-algorithm": algorithmV4, "x-amz-date": "20130524T000000Z",
			"x-amz-credential": exampleKeyID + "/20130524/us-east-1/s3/aws4_request",
			"x-amz-signature":  "8cc20de44575f07f263ba70fcbe56cf2e1ac19605e95c4f59e3cf08a4470f402",
		},
	} {
		signature, err := ParseForm(fields)
		require.NoError(t, err)
		assert.Equal(t, exampleKeyID, signature.AccessKeyID)
		assert.NoError(t, NewVerifier().VerifyPolicy(signature, exampleSecret, "e30="))
		assert.Equal(t, CodeSignatureDoesNotMatch,
			model.CodeOf(NewVerifier().VerifyPolicy(signature, exampleSecret, "e31=")))
	}
	_, err := ParseForm(map[string]string{"awsaccesskeyid": exampleKeyID})
	assert.Equal(t, model.CodeInvalidArgument, model.CodeOf(err), "an incomplete signature is not anonymous")
}

func FuzzParseAndVerify(f *testing.F) {
	scope := exampleKeyID + "/20130524/us-east-1/s3/aws4_request"
	f.Add("AWS4-HMAC-SHA256 Credential="+scope+",SignedHeaders=host;x-amz-date,Signature=00", "uploads&a=b")
	f.Add("AWS key:c2lnbmF0dXJl", "acl&x-amz-meta-a=b")
	f.Add("", "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential="+scope+
		"&X-Amz-Date=20130524T000000Z&X-Amz-Expires=9&X-Amz-SignedHeaders=host&X-Amz-Signature=0")
	f.Add("", "AWSAccessKeyId=a&Signature=b&Expires=9999999999")
	verifier := NewVerifier()
	f.Fuzz(func(t *testing.T, authorization, query string) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/bucket/key", nil)
		request.URL.RawQuery = query
		if authorization != "" {
			request.Header = http.Header{"Authorization": {authorization}, "X-Amz-Date": {"20130524T000000Z"}}
		}
		signature, err := ParseRequest(request)
		if err == nil && signature == nil {
			require.Empty(t, authorization, "a request with an Authorization header is never anonymous")
			return
		}
		if err == nil {
			err = verifier.Verify(request, signature, exampleSecret, "", getExampleTime())
		}
		require.Error(t, err)
		require.NotEqual(t, model.CodeInternal, model.CodeOf(err))
	})
}

func BenchmarkParseAndVerify(b *testing.B) {
	request := signWithSDK(b, "/bucket/users/42/photo.jpg", unsignedPayload,
		http.Header{contentSHA256Header: {unsignedPayload}}, false)
	verifier := NewVerifier()
	b.ReportAllocs()
	for b.Loop() {
		signature, err := ParseRequest(request)
		if err != nil || verifier.Verify(request, signature, exampleSecret, "", getExampleTime()) != nil {
			b.Fatal("the signature was refused")
		}
	}
}

func FuzzTimestampAgreesWithParse(f *testing.F) {
	for _, text := range []string{
		"20270108T091400Z", "20270229T000000Z", "20270108T240000Z", "20270108t091400z", "20270108T91400.Z", "",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, expectedErr := time.Parse(timestampLayout, text)
		actual, err := parseTimestamp(text)
		require.Equal(t, expectedErr == nil, err == nil)
		require.Equal(t, expected, actual)
	})
}
