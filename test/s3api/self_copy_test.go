package s3api

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c client) TestSelfCopyKeepsRestrictionsOfKey(_ *testing.T) {
	c.send("PUT", "key", "hello", publicACLHeader, "X-Amz-Tagging: retention=long").expectStatus(200)
	writer, source := c.withNewKey("--write", c.bucket), c.formatSourceHeader("key")
	const replace = "X-Amz-Metadata-Directive: REPLACE"
	writer.send("PUT", "key", "", source, replace, publicACLHeader).expectError(403, "AccessDenied")
	writer.send("PUT", "key", "", source, replace).expectStatus(200)
	c.send("GET", "key?tagging", "").expectTexts("TagSet/Tag/Value", "long")
}

func (c client) TestSelfCopyOfAttributesKeepsETag(_ *testing.T) {
	id := c.createUpload("key")
	etag := c.completeUpload("key", id, c.uploadPart("key", id, 1, "hello")).findTexts("ETag")[0]
	c.send("PUT", "key", "", c.formatSourceHeader("key")+"?versionId=null", "X-Amz-Metadata-Directive: REPLACE").
		expectTexts("ETag", etag)
	c.send("PUT", "key", "", c.formatSourceHeader("key"), publicACLHeader).expectTexts("ETag", etag)
	c.withoutCredentials().send("GET", "key", "").expectBody("hello")
}

// Only a copy that has found its source names the source's version.
func (c client) TestSelfCopyOfDeletedSourceFailsPrecondition(t *testing.T) {
	c.enableVersioning()
	for round := range 30 {
		// A PUT that arrives late and equals one of the same second cannot be told from that one's abandoned attempt.
		c.send("PUT", "key", strconv.Itoa(round)).expectStatus(200)
		result := c.sendConcurrently(2, func(sender client, index int) reply {
			if index == 1 {
				return sender.send("DELETE", "key", "")
			}
			return sender.send("PUT", "key", "", c.formatSourceHeader("key"), "X-Amz-Metadata-Directive: REPLACE")
		})[0]
		if result.header.Get("x-amz-copy-source-version-id") != "" {
			require.NotEqual(t, 404, result.status)
		}
	}
}

func (c client) TestSelfCopyOntoADeleteMarkerFailsIfMatchLikeAPut(_ *testing.T) {
	c.enableVersioning()
	version := c.send("PUT", "key", "hello").expectStatus(200).header.Get("x-amz-version-id")
	c.send("DELETE", "key", "").expectStatus(204)
	c.send("PUT", "key", "hello", "If-Match: *").expectError(404, "NoSuchKey")
	c.send("PUT", "key", "", c.formatSourceHeader("key")+"?versionId="+version, "If-Match: *").
		expectError(404, "NoSuchKey")
}
