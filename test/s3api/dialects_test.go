package s3api

import (
	"mime"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const formLifetime = time.Minute

func (c client) TestSignedQueryHoldsAgainstUnsignedHeader(_ *testing.T) {
	address := c.presignURL("PUT",
		"key?Content-Type=image%2Fpng&Cache-Control=private&Content-MD5="+escapeKey(helloMD5))
	c.sendToURL("PUT", address, "jello").expectError(400, "BadDigest")
	c.sendToURL("PUT", address, "hello", "Content-Type: text/html").expectStatus(200)
	c.send("GET", "key", "").expectHeader("Content-Type", "image/png").expectHeader("Cache-Control", "private")
}

func (c client) TestListingIgnoresFlagsButNoFilter(_ *testing.T) {
	c.putKeys("key")
	c.send("GET", "?list-type=2&metadata=true", "").expectTexts("Contents/Key", "key")
	c.send("GET", "?versions&metadata=true", "").expectTexts("Version/Key", "key")
	c.send("GET", "?suffix=.jpg", "").expectError(501, "NotImplemented")
	c.send("DELETE", "key?dry-run=true", "").expectError(501, "NotImplemented")
}

func (c client) TestLocationBehindTLSProxy(_ *testing.T) {
	_, address, _ := strings.Cut(c.endpoint, "://")
	for _, header := range []string{
		"X-Forwarded-Proto: https, http", `Forwarded: for=192.0.2.1; proto="HTTPS", proto=http`,
	} {
		id := c.createUpload("key")
		c.withTrustedAddress().completeUpload("key", id, c.uploadPart("key", id, 1, "hello"), header).
			expectTexts("Location", "https://"+address+"/"+c.bucket+"/key")
		id = c.createUpload("key")
		c.completeUpload("key", id, c.uploadPart("key", id, 1, "hello"), header).
			expectTexts("Location", c.endpoint+"/"+c.bucket+"/key")
	}
}

func (c client) TestPlusInPathIsSpace(_ *testing.T) {
	c.putKeys("lake view.jpg", "lake+view.jpg")
	c.send("GET", "lake+view.jpg", "").expectBody("lake view.jpg")
	c.send("PUT", "copy", "", "X-Amz-Copy-Source: "+c.bucket+"/lake+view.jpg").expectStatus(200)
	c.send("GET", "copy", "").expectBody("lake view.jpg")
	c.sendToURL("GET", strings.Replace(c.presignURL("GET", "lake%20view.jpg"), "%20", "+", 1), "").
		expectBody("lake view.jpg")
	c.sendToURL("GET", strings.Replace(c.presignURL("GET", "lake%2Bview.jpg"), "%2B", "+", 1), "").
		expectError(403, "SignatureDoesNotMatch")
}

func (c client) TestMetadataOutsideASCIIIsEncoded(t *testing.T) {
	long := strings.Repeat("湖", 680)
	for sent, expected := range map[string]string{"Zürich": "Zürich", "Z\xfcrich": "Zürich", long: long} {
		// The second round sends back what the first received.
		for range 2 {
			c.send("PUT", "key", "hello", "X-Amz-Meta-City: "+sent).expectStatus(200)
			sent = c.send("HEAD", "key", "").header.Get("X-Amz-Meta-City")
			require.Regexp(t, `^=\?UTF-8\?[ -~]+$`, sent)
			decoded, err := new(mime.WordDecoder).DecodeHeader(sent)
			require.NoError(t, err)
			require.Equal(t, expected, decoded)
		}
	}
}

func (c client) TestFileNameIsExpandedInEveryField(_ *testing.T) {
	fields := map[string]string{
		"x-amz-meta-name": "${filename}", "Content-Disposition": `inline; filename="${filename}"`,
	}
	form := c.presignForm(formLifetime, []any{"starts-with", "$x-amz-meta-name", "cat"}, []any{
		"eq", "$Content-Disposition", fields["Content-Disposition"],
	})
	c.postForm(form, fields, "hello").expectStatus(204)
	c.send("GET", "uploads/cat.jpg", "").expectHeader("x-amz-meta-name", "cat.jpg").
		expectHeader("Content-Disposition", `inline; filename="cat.jpg"`)
}

func (c client) TestHeadersArriveAsSent(t *testing.T) {
	for _, signedValue := range []string{"a\tb", "a b"} {
		request := c.newRequest("PUT", "key", "hello", "X-Amz-Meta-Note: "+signedValue, "Pragma: no-cache")
		request.Header.Set("X-Amz-Meta-Note", "a\tb")
		c.sendRequest(request).expectStatus(200)
		c.send("GET", "key", "").expectHeader("Cache-Control", "").expectHeader("x-amz-meta-note", "a\tb")
	}
	c.send("PUT", "key", "hello", "Pragma: no-cache", "Cache-Control: no-cache").expectStatus(200)
	c.send("GET", "key", "").expectHeader("Cache-Control", "no-cache")

	// The SDK's signer omits the header in its canonical spelling.
	request := newUnsignedRequest(t, "PUT", c.endpoint+"/"+c.bucket+"/key", "")
	request.Header["transfer-encoding"] = []string{"Chunked"}
	c.signRequest(request, "jello")
	require.Contains(t, request.Header.Get("Authorization"), ";transfer-encoding")
	connection := c.dial()
	connection.writeText("PUT " + request.URL.Path + " HTTP/1.1\r\nHost: " + request.Host + "\r\n")
	require.NoError(t, request.Header.Write(connection.socket))
	connection.writeText("\r\n5\r\njello\r\n0\r\n\r\n")
	connection.readReply().expectStatus(200)
	c.send("GET", "key", "").expectBody("jello")
}

func (c client) TestChecksumNamedOnlyAtCompletion(_ *testing.T) {
	for _, partHeaders := range [][]string{nil, {"X-Amz-Checksum-Crc32: " + helloCRC32}} {
		id := c.createUpload("key")
		c.send("PUT", "key?partNumber=1&uploadId="+id, "hello", partHeaders...).expectStatus(200)
		part := "<Part><PartNumber>1</PartNumber><ETag>" + helloETag + "</ETag></Part>"
		c.completeUpload("key", id, part, "X-Amz-Checksum-Crc64nvme: AAAAAAAAAAA=").expectError(400, "BadDigest")
		c.completeUpload("key", id, part, "X-Amz-Checksum-Crc64nvme: "+helloCRC64NVME).
			expectTexts("ChecksumCRC64NVME", helloCRC64NVME)
	}
}

func (c client) TestFutureIfModifiedSinceIsIgnored(_ *testing.T) {
	c.putKeys("key")
	future := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
	c.send("GET", "key", "", "If-Modified-Since: "+future).expectBody("key")
	c.send("PUT", "copy", "", c.formatSourceHeader("key"),
		"X-Amz-Copy-Source-If-Modified-Since: "+future).expectStatus(200)
}

func (c client) TestMissingKeysAndDeleteMarkers(t *testing.T) {
	c.send("DELETE", "key", "", "If-Match: *").expectError(404, "NoSuchKey")
	c.send("POST", "?delete", "<Delete><Object><Key>key</Key><ETag>*</ETag></Object></Delete>").
		expectTexts("Error/Code", "NoSuchKey")
	c.enableVersioning()
	c.send("DELETE", "key", "", "If-Match: "+helloETag).expectError(404, "NoSuchKey")
	marker := c.send("DELETE", "key", "").expectStatus(204).header.Get("x-amz-version-id")
	require.NotEmpty(t, c.send("HEAD", "key?versionId="+marker, "").expectStatus(405).header.Get("Last-Modified"))
}

func (c client) TestRefusedEmptyUploadGetsContinue(_ *testing.T) {
	connection := c.dial()
	connection.writeHeader(c.withoutCredentials().newRequest("PUT", "key", "", "Expect: 100-continue"))
	connection.readReply().expectStatus(100)
	connection.readReply().expectError(403, "AccessDenied")
}

func (c client) TestRepeatedFormFieldsAreJoined(_ *testing.T) {
	form := rawForm{content: "hello", leadingFields: []field{
		{"x-amz-meta-album", "lake"}, {"X-Amz-Meta-Album", "summer"}, {"Cache-Control", "public"},
		{"Cache-Control", "max-age=60"}, {"x-ignore-id", "1"}, {"x-ignore-id", "2"},
	}}
	for name, value := range c.presignForm(formLifetime,
		[]any{"eq", "$x-amz-meta-album", "lake,summer"}, []any{"starts-with", "$Cache-Control", ""}) {
		form.leadingFields = append(form.leadingFields, field{name, value})
	}
	c.postRawForm(form).expectStatus(204)
	c.send("GET", "uploads/cat.jpg", "").expectHeader("x-amz-meta-album", "lake,summer").
		expectHeader("Cache-Control", "public,max-age=60")
	form.leadingFields = append(form.leadingFields, field{"key", "uploads/other"})
	c.postRawForm(form).expectError(400, "MalformedPOSTRequest")
}

func (c client) TestEnumeratedHeaderValuesIgnoreCase(_ *testing.T) {
	id := c.send("POST", "key?uploads", "", "X-Amz-Checksum-Algorithm: crc32", "X-Amz-Checksum-Type: composite",
		"X-Amz-Storage-Class: standard", "X-Amz-Server-Side-Encryption: aes256", "X-Amz-Acl: Private").
		expectStatus(200).expectHeader("x-amz-checksum-type", "COMPOSITE").findTexts("UploadId")[0]
	c.send("PUT", "key?partNumber=1&uploadId="+id, "hello", "X-Amz-Checksum-Crc32: "+helloCRC32).expectStatus(200)
	part := "<Part><PartNumber>1</PartNumber><ETag>" + helloETag + "</ETag><ChecksumCRC32>" + helloCRC32 +
		"</ChecksumCRC32></Part>"
	c.completeUpload("key", id, part, "X-Amz-Checksum-Type: composite").expectTexts("ChecksumType", "COMPOSITE")
	c.send("PUT", "copy", "", c.formatSourceHeader("key"), "X-Amz-Metadata-Directive: replace", "X-Amz-Meta-A: b").
		expectStatus(200)
	c.send("GET", "copy", "").expectBody("hello").expectHeader("x-amz-meta-a", "b")
}
