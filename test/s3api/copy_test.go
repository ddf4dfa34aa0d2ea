package s3api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c client) formatSourceHeader(source string) string {
	return "X-Amz-Copy-Source: " + c.bucket + "/" + source
}

func (c client) TestCopySelectsSource(_ *testing.T) {
	c.enableVersioning()
	version := c.send("PUT", "a%20b%2B",
		"hello", "X-Amz-Meta-A: 1", "X-Amz-Acl: public-read").header.Get("x-amz-version-id")
	c.send("PUT", "a%20b%2B", "newer").expectStatus(200)
	c.send("PUT", "latest", "", "X-Amz-Copy-Source: /"+c.bucket+"/a%20b%2B").expectStatus(200)
	c.send("PUT", "older", "", c.formatSourceHeader("a%20b%2B?versionId="+version)).
		expectTexts("ETag", helloETag).expectHeader("x-amz-copy-source-version-id", version)
	c.send("PUT", "older", "", c.formatSourceHeader("latest"), "X-Amz-Copy-Source-If-Match: "+helloETag).
		expectError(412, "PreconditionFailed")
	c.send("PUT", "older", "", c.formatSourceHeader("missing")).expectError(404, "NoSuchKey")

	c.send("DELETE", "a%20b%2B?versionId="+version, "").expectStatus(204)
	c.send("GET", "latest", "").expectBody("newer")
	c.send("GET", "older", "").expectBody("hello").expectHeader("x-amz-meta-a", "1")
	c.withoutCredentials().send("GET", "older", "").expectError(403, "AccessDenied")
}

func (c client) TestCopyOntoItself(_ *testing.T) {
	c.send("PUT", "key", "hello", "X-Amz-Meta-A: 1").expectStatus(200)
	c.send("PUT", "key", "", c.formatSourceHeader("key")).expectError(400, "InvalidRequest")
	c.send("PUT", "key", "", c.formatSourceHeader("key"),
		"X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-B: 2").expectStatus(200)
	c.send("GET", "key", "").expectBody("hello").expectHeader("x-amz-meta-a", "").expectHeader("x-amz-meta-b", "2")

	c.enableVersioning()
	c.send("PUT", "key", "", c.formatSourceHeader("key"), "X-Amz-Metadata-Directive: REPLACE").
		expectTexts("ETag", helloETag)
	c.send("GET", "key", "").expectBody("hello").expectHeader("x-amz-meta-b", "")
	c.send("GET", "key?versionId=null", "").expectBody("hello").expectHeader("x-amz-meta-b", "2")
}

func (c client) TestCopyOntoItselfSucceedsWhileVersioningIsEnabled(_ *testing.T) {
	const configuration = "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>"
	for range 20 {
		c.send("PUT", "?versioning", fmt.Sprintf(configuration, "Suspended")).expectStatus(200)
		c.putKeys("key")
		for _, result := range c.sendConcurrently(2, func(sender client, index int) reply {
			if index == 0 {
				return sender.send("PUT", "key", "", c.formatSourceHeader("key"), "X-Amz-Metadata-Directive: REPLACE")
			}
			return sender.send("PUT", "?versioning", fmt.Sprintf(configuration, "Enabled"))
		}) {
			result.expectStatus(200)
		}
	}
}

func (c client) TestCopyOfOverwrittenSourceIsOneVersion(t *testing.T) {
	const size = 9 << 20
	c.send("PUT", "source", strings.Repeat("a", size)).expectStatus(200)
	for _, result := range c.sendConcurrently(3, func(sender client, index int) reply {
		if index == 0 {
			return sender.send("PUT", "source", strings.Repeat("b", size))
		}
		return sender.send("PUT", fmt.Sprint("copy", index), "", c.formatSourceHeader("source"))
	}) {
		result.expectStatus(200)
	}
	for _, key := range []string{"copy1", "copy2"} {
		body := c.send("GET", key, "").body
		require.Equal(t, size, strings.Count(body, body[:1]))
	}
}

func (c client) TestCopyPart(_ *testing.T) {
	c.send("PUT", "source", "say hello!").expectStatus(200)
	id := c.createUpload("key")
	target := "key?partNumber=1&uploadId=" + id
	c.send("PUT", target, "", c.formatSourceHeader("source"), "X-Amz-Copy-Source-Range: bytes=4-").
		expectError(400, "InvalidArgument")
	c.send("PUT", target, "", c.formatSourceHeader("source"), "X-Amz-Copy-Source-Range: bytes=4-8").
		expectTexts("ETag", helloETag)
	c.completeUpload("key", id, formatPart(1, helloETag)).expectStatus(200)
	c.send("GET", "key", "").expectBody("hello")
}

func (c client) TestCopyOfMultipartObjectHasTheMD5OfItsBytes(_ *testing.T) {
	id := c.createUpload("source")
	c.send("PUT", "source?partNumber=1&uploadId="+id, "hello").expectStatus(200)
	c.completeUpload("source", id, formatPart(1, helloETag)).expectStatus(200)
	c.send("PUT", "copy", "", c.formatSourceHeader("source")).expectTexts("ETag", helloETag)
}

func (c client) TestCopyOfLargeMultipartObjectKeepsItsETagAndParts(_ *testing.T) {
	id := c.createUpload("source")
	etag := c.completeUpload("source", id,
		c.uploadPart("source", id, 1, strings.Repeat("a", 16<<20))+c.uploadPart("source", id, 2, "hello")).
		findTexts("ETag")[0]
	c.send("PUT", "copy", "", c.formatSourceHeader("source")).expectTexts("ETag", etag)
	c.send("DELETE", "source", "").expectStatus(204)
	c.send("GET", "copy?partNumber=2", "").expectBody("hello").expectHeader("x-amz-mp-parts-count", "2")
}

func (c client) TestCopyComputesAnotherChecksum(_ *testing.T) {
	const helloSHA1 = "qvTGHdzF6KLavt4PO0gs2a6pQ00="
	c.send("PUT", "source", "hello").expectStatus(200)
	c.send("PUT", "copy", "", c.formatSourceHeader("source"), "X-Amz-Checksum-Algorithm: SHA1").
		expectTexts("ETag", helloETag).expectTexts("ChecksumSHA1", helloSHA1)
	c.send("GET", "copy", "", "X-Amz-Checksum-Mode: ENABLED").
		expectBody("hello").expectHeader("x-amz-checksum-sha1", helloSHA1)
}
