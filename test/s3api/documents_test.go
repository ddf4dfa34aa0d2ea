package s3api

import (
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c client) TestErrorDetails(*testing.T) {
	c.send("PUT", "key", "photo").expectStatus(200)
	const past = "Mon, 01 Jan 2001 00:00:00 GMT"
	expectCondition := func(r reply, name string) {
		r.expectError(412, "PreconditionFailed").expectTexts("Condition", name)
	}
	expectCondition(c.send("PUT", "key", "other", "If-None-Match: *"), "If-None-Match")
	expectCondition(c.send("PUT", "key", "other", `If-Match: "other"`), "If-Match")
	expectCondition(c.send("DELETE", "key", "", `If-Match: "other"`), "If-Match")
	expectCondition(c.send("GET", "key", "", `If-Match: "other"`), "If-Match")
	expectCondition(c.send("GET", "key", "", "If-Unmodified-Since: "+past), "If-Unmodified-Since")
	source := c.formatSourceHeader("key")
	expectCondition(c.send("PUT", "key2", "", source, "X-Amz-Copy-Source-If-Match: a"), "x-amz-copy-source-If-Match")
	expectCondition(c.send("PUT", "key2", "", source, "X-Amz-Copy-Source-If-None-Match: *"),
		"x-amz-copy-source-If-None-Match")

	c.send("GET", "key", "", "Range: bytes=9-").expectError(416, "InvalidRange").
		expectTexts("RangeRequested", "bytes=9-").expectTexts("ActualObjectSize", "5")
	c.send("GET", escapeKey("<absent>"), "").expectError(404, "NoSuchKey").expectTexts("Key", "<absent>")
	c.send("GET", escapeKey("\x01"), "").expectError(404, "NoSuchKey").expectTexts("Key")
	c.send("GET", "key?uploadId=absent", "").expectError(404, "NoSuchUpload").expectTexts("UploadId", "absent")
	c.send("DELETE", "", "").expectError(409, "BucketNotEmpty").expectTexts("BucketName", c.bucket)
}

func (c client) TestRefusalOfSTSHasItsErrorDocument(*testing.T) {
	c.sendToURL("POST", c.endpoint+"/", "Action=GetSessionToken&Version=2011-06-15").
		expectStatus(501).expectTexts("Error/Code", "NotImplemented")
}

func (c client) TestReadsIgnoreParametersThatNameNoFeature(*testing.T) {
	c.putKeys("key")
	c.send("GET", "?Version=2006-03-01", "").expectTexts("Contents/Key", "key")
	c.send("GET", "?list-type=2&_=1700000000", "").expectTexts("Contents/Key", "key")
	c.send("GET", "key?tagging&Version=2006-03-01", "").expectStatus(200)
	c.send("GET", "?list-type=2&Prefix=other", "").expectError(501, "NotImplemented")
	c.send("GET", "?website&Version=2006-03-01", "").expectError(501, "NotImplemented")
	c.send("GET", "?events=s3%3AObjectCreated%3APut&ping=10", "").expectError(501, "NotImplemented")
}

func (c client) TestAttributesHaveACompositeChecksumWithoutThePartCount(*testing.T) {
	upload := c.send("POST", "key?uploads", "", "X-Amz-Checksum-Algorithm: SHA256").findTexts("UploadId")[0]
	digest := sha256.Sum256([]byte("part"))
	checksum := base64.StdEncoding.EncodeToString(digest[:])
	etag := c.send("PUT", "key?partNumber=1&uploadId="+upload, "part", "X-Amz-Checksum-Sha256: "+checksum).
		expectStatus(200).header.Get("ETag")
	digest = sha256.Sum256(digest[:])
	expected := base64.StdEncoding.EncodeToString(digest[:])
	c.send("POST", "key?uploadId="+upload, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+etag+
		"</ETag><ChecksumSHA256>"+checksum+"</ChecksumSHA256></Part></CompleteMultipartUpload>").
		expectTexts("ChecksumSHA256", expected+"-1")
	c.send("GET", "key?attributes", "", "X-Amz-Object-Attributes: Checksum").
		expectTexts("Checksum/ChecksumSHA256", expected)
}

func (c client) TestListedTimesEqualTheHeader(t *testing.T) {
	c.putKeys("key")
	expected, err := http.ParseTime(c.send("HEAD", "key", "").header.Get("Last-Modified"))
	require.NoError(t, err)
	text := expected.Format("2006-01-02T15:04:05") + ".000Z"
	c.send("GET", "?list-type=2", "").expectTexts("Contents/LastModified", text)
	c.send("GET", "?versions", "").expectTexts("Version/LastModified", text)
}
