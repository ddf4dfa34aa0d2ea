package sigv4

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

const unsignedChunks = "2\r\nhe\r\n3\r\nllo\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n"

// formatSignedExample returns an example of the Amazon S3 API reference, with 66,560 bytes in two chunks.
func formatSignedExample(headers, signedHeaders string, signatures [4]string, trailer string) string {
	return "PUT /examplebucket/chunkObject.txt HTTP/1.1\r\nHost: s3.amazonaws.com\r\nx-amz-date: 20130524T000000Z\r\n" +
		"x-amz-storage-class: REDUCED_REDUNDANCY\r\nContent-Encoding: " +
		"aws-chunked\r\nx-amz-decoded-content-length: 66560\r\n" + headers +
		"Authorization: AWS4-HMAC-SHA256 Credential=" + exampleKeyID +
		"/20130524/us-east-1/s3/aws4_request,SignedHeaders=" + signedHeaders +
		",Signature=" + signatures[0] + "\r\n\r\n" +
		"10000;chunk-signature=" + signatures[1] + "\r\n" + strings.Repeat("a", 65536) + "\r\n" +
		"400;chunk-signature=" + signatures[2] + "\r\n" + strings.Repeat("a", 1024) + "\r\n" +
		"0;chunk-signature=" + signatures[3] + "\r\n" + trailer + "\r\n"
}

func TestVerifiesSignedChunks(t *testing.T) {
	plain := formatSignedExample("x-amz-content-sha256: "+streamingSigned+"\r\nContent-Length: 66824\r\n",
		"content-encoding;content-length;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class",
		[4]string{
			"4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9",
			"ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
			"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
			"b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9",
		}, "")
	trailed := formatSignedExample("x-amz-content-sha256: "+streamingSignedTrailer+
		"\r\nx-amz-trailer: x-amz-checksum-crc32c\r\nContent-Length: 66946\r\n",
		"content-encoding;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class;x-amz-trailer",
		[4]string{
			"106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e",
			"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
			"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
			"2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992",
		}, "x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n")

	for text, expectedTrailer := range map[string]string{plain: "", trailed: "sOO8/Q=="} {
		payload, trailer, err := verifyAndRead(parseRawRequest(t, text), "", getExampleTime())
		require.NoError(t, err)
		assert.Equal(t, strings.Repeat("a", 66560), payload)
		assert.Equal(t, expectedTrailer, trailer)
	}
	for name, text := range map[string]string{
		"data":           strings.Replace(plain, "aaaa\r\n0;", "aaab\r\n0;", 1),
		"last signature": strings.Replace(plain, "b6c6ea8a", "00000000", 1),
		"trailer":        strings.Replace(trailed, "sOO8/Q==", "AAAAAA==", 1),
	} {
		_, _, err := verifyAndRead(parseRawRequest(t, text), "", getExampleTime())
		assert.Equal(t, CodeSignatureDoesNotMatch, model.CodeOf(err), name)
	}
}

func newUnsignedChunkedRequest(body io.Reader, trailerName, decodedLength string) *http.Request {
	request := httptest.NewRequest(http.MethodPut, "/bucket/key", body)
	request.Header = http.Header{
		contentSHA256Header: {streamingUnsignedTrailer}, "X-Amz-Trailer": {trailerName},
		"X-Amz-Decoded-Content-Length": {decodedLength},
	}
	return request
}

func TestDecodesUnsignedChunks(t *testing.T) {
	const crc32Name = "x-amz-checksum-crc32"
	for name, testCase := range map[string]struct {
		body, trailerName, decodedLength string
		expected                         model.Code
	}{
		"valid":               {unsignedChunks, crc32Name, "5", ""},
		"unknown length":      {unsignedChunks, crc32Name, "", ""},
		"bare line feed":      {"5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\n\r\n\r\n", crc32Name, "5", ""},
		"no trailer":          {"5\r\nhello\r\n0\r\n\r\n", "", "5", ""},
		"missing trailer":     {"5\r\nhello\r\n0\r\n\r\n", crc32Name, "5", CodeMalformedTrailer},
		"other trailer":       {unsignedChunks, "x-amz-checksum-sha1", "5", CodeMalformedTrailer},
		"unannounced trailer": {unsignedChunks, "", "5", CodeMalformedTrailer},
		"short payload":       {unsignedChunks, crc32Name, "6", model.CodeIncompleteBody},
		"long payload":        {unsignedChunks, crc32Name, "4", model.CodeIncompleteBody},
		"no last chunk":       {"5\r\nhello\r\n", "", "5", model.CodeIncompleteBody},
		"truncated chunk":     {"5\r\nhel", "", "", model.CodeIncompleteBody},
		"overlong chunk":      {"4\r\nhello\r\n0\r\n\r\n", "", "", model.CodeIncompleteBody},
		"overlong header":     {strings.Repeat("0", 2*maxLineSize), "", "", model.CodeIncompleteBody},
	} {
		request := newUnsignedChunkedRequest(strings.NewReader(testCase.body),
			testCase.trailerName, testCase.decodedLength)
		payload, _, err := verifyAndRead(request, "", getExampleTime())
		assert.Equal(t, testCase.expected, model.CodeOf(err), name)
		if err == nil {
			assert.Equal(t, "hello", payload, name)
		}
	}
}

func TestReportsABodyThatEndsEarly(t *testing.T) {
	_, _, err := verifyAndRead(parseRawRequest(t, "PUT /b/k HTTP/1.1\r\nHost: h\r\nContent-Length: 10\r\n\r\nhello"),
		"", getExampleTime())
	assert.Equal(t, model.CodeIncompleteBody, model.CodeOf(err))
}

// FuzzChunkedBody checks that the result does not depend on how the bytes arrive.
func FuzzChunkedBody(f *testing.F) {
	f.Add(unsignedChunks, "x-amz-checksum-crc32")
	f.Add("1;chunk-signature=00\r\na\r\n0\r\n\r\n", "")
	f.Fuzz(func(t *testing.T, body, trailerName string) {
		payload, trailer, err := verifyAndRead(newUnsignedChunkedRequest(strings.NewReader(body), trailerName, ""),
			"", getExampleTime())
		require.NotEqual(t, model.CodeInternal, model.CodeOf(err))
		fragmented := newUnsignedChunkedRequest(iotest.OneByteReader(strings.NewReader(body)), trailerName, "")
		fragmentedPayload, fragmentedTrailer, fragmentedErr := verifyAndRead(fragmented, "", getExampleTime())
		require.Equal(t, []any{payload, trailer, err}, []any{fragmentedPayload, fragmentedTrailer, fragmentedErr})
	})
}
