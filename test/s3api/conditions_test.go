package s3api

import (
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c client) TestRanges(_ *testing.T) {
	c.send("PUT", "key", "hello", "X-Amz-Checksum-Crc32: "+helloCRC32).expectStatus(200)
	c.send("PUT", "empty", "").expectStatus(200)
	for bounds, expected := range map[string][2]string{
		"1-2": {"el", "1-2"}, "-2": {"lo", "3-4"}, "0-": {"hello", "0-4"},
		"0-5242879": {"hello", "0-4"}, "-9": {"hello", "0-4"},
	} {
		c.send("GET", "key", "", "Range: bytes="+bounds).expectStatus(206).
			expectBody(expected[0]).expectHeader("Content-Range", "bytes "+expected[1]+"/5")
	}
	c.send("GET", "key", "", "Range: bytes=5-").expectError(416, "InvalidRange")
	c.send("GET", "empty", "", "Range: bytes=40-50").expectError(416, "InvalidRange")
	for _, text := range []string{"bytes=x", "bytes=3-1", "bytes=0-1,3-4", "items=1-2"} {
		c.send("GET", "key", "", "Range: "+text).expectStatus(200).expectBody("hello")
	}
	c.send("GET", "key", "", "Range: bytes=1-2", "X-Amz-Checksum-Mode: ENABLED").
		expectBody("el").expectHeader("x-amz-checksum-crc32", "")
	c.send("GET", "key", "", "Range: bytes=1-2", "If-Range: "+helloETag).expectBody("el")
	c.send("GET", "key", "", "Range: bytes=1-2", `If-Range: "older"`).expectStatus(200).expectBody("hello")
}

func (c client) TestConditionalReads(_ *testing.T) {
	const unmodifiedSincePast = "If-Unmodified-Since: Mon, 01 Jan 2001 00:00:00 GMT"
	c.send("PUT", "key", "hello", "Cache-Control: max-age=60").expectStatus(200)
	lastModified := c.send("HEAD", "key", "").header.Get("Last-Modified")
	for _, header := range []string{
		"If-None-Match: " + helloETag, `If-None-Match: "other", W/` + helloETag, "If-Modified-Since: " + lastModified,
	} {
		c.send("GET", "key", "", header).expectStatus(304).
			expectHeader("ETag", helloETag).expectHeader("Cache-Control", "max-age=60")
	}
	c.send("GET", "key", "", unmodifiedSincePast).expectError(412, "PreconditionFailed")
	c.send("GET", "key", "", unmodifiedSincePast, "If-Match: "+helloETag).expectBody("hello")
	c.send("GET", "key", "", "If-Modified-Since: "+lastModified, `If-None-Match: "other"`).expectBody("hello")
	c.send("PUT", "key", "jello").expectStatus(200)
	c.send("GET", "key", "", "Range: bytes=3-", "If-Match: "+helloETag).expectError(412, "PreconditionFailed")
}

func (c client) TestConditionalWritesAndDeletes(_ *testing.T) {
	c.send("PUT", "key", "jello", "If-Match: "+helloETag).expectError(404, "NoSuchKey")
	c.send("PUT", "key", "hello").expectStatus(200)
	etag := c.send("PUT", "key", "jello", "If-Match: "+helloETag).expectStatus(200).header.Get("ETag")
	c.send("PUT", "key", "cello", "If-Match: "+helloETag).expectError(412, "PreconditionFailed")
	c.send("DELETE", "key", "", "If-Match: "+helloETag).expectError(412, "PreconditionFailed")
	c.send("GET", "key", "").expectBody("jello")
	c.send("DELETE", "key", "", "If-Match: "+etag).expectStatus(204)
	c.send("GET", "key", "").expectError(404, "NoSuchKey")
}

// sendConcurrently sends count requests at once, alternating between the gateways.
func (c client) sendConcurrently(count int, send func(sender client, index int) reply) []reply {
	replies := make([]reply, count)
	var group sync.WaitGroup
	for index := range count {
		c = c.withOtherGateway()
		sender := c
		group.Go(func() { replies[index] = send(sender, index) })
	}
	group.Wait()
	return replies
}

func (c client) TestOneConcurrentCreationSucceeds(t *testing.T) {
	for key, create := range map[string]func(client, int) reply{
		"put": func(sender client, index int) reply {
			return sender.send("PUT", "put", strconv.Itoa(index), "If-None-Match: *")
		},
		"multipart": func(sender client, index int) reply {
			id := sender.createUpload("multipart")
			return sender.completeUpload("multipart", id,
				sender.uploadPart("multipart", id, 1, strconv.Itoa(index)), "If-None-Match: *")
		},
	} {
		successCount := 0
		for index, result := range c.sendConcurrently(20, create) {
			if result.status != 200 {
				result.expectError(412, "PreconditionFailed")
				continue
			}
			successCount++
			c.send("GET", key, "").expectBody(strconv.Itoa(index))
		}
		require.Equal(t, 1, successCount)
	}
}

func (c client) TestEmptyConditionChangesNothing(_ *testing.T) {
	c.putKeys("key", "source")
	c.send("PUT", "key", "new", "If-Match: ").expectError(412, "PreconditionFailed")
	c.send("PUT", "key", "new", "If-None-Match: ").expectError(501, "NotImplemented")
	c.send("PUT", "key", "", c.formatSourceHeader("source"), "X-Amz-Copy-Source-If-Match: ").
		expectError(412, "PreconditionFailed")
	c.send("DELETE", "key", "", "If-Match: ").expectError(412, "PreconditionFailed")
	deleteKey := func(elements string) reply {
		return c.send("POST", "?delete", "<Delete><Object><Key>key</Key>"+elements+"</Object></Delete>")
	}
	deleteKey("<ETag></ETag>").expectTexts("Error/Code", "PreconditionFailed")
	deleteKey("<VersionId/>").expectTexts("Error/Code", "NoSuchVersion")
	deleteKey("<ETag>other</ETag><ETag/>").expectError(400, "MalformedXML")
	deleteKey("<Key>source</Key>").expectError(400, "MalformedXML")
	c.send("GET", "key", "").expectBody("key")
}

func (c client) TestDateInIfRangeSelectsWholeObject(_ *testing.T) {
	c.send("PUT", "key", "hello").expectStatus(200)
	lastModified := c.send("HEAD", "key", "").header.Get("Last-Modified")
	c.send("GET", "key", "", "Range: bytes=3-", "If-Range: "+lastModified).expectStatus(200).expectBody("hello")
}

func (c client) TestNotModifiedCarriesOverrides(_ *testing.T) {
	c.send("PUT", "key", "hello", "Cache-Control: public").expectStatus(200)
	c.send("GET", "key?response-cache-control=private&response-expires=0", "", "If-None-Match: "+helloETag).
		expectStatus(304).expectHeader("Cache-Control", "private").expectHeader("Expires", "0")
}

func (c client) TestConcurrentCreateBucketSucceeds(_ *testing.T) {
	for range 5 {
		c.bucket += "x"
		for _, result := range c.sendConcurrently(8, func(sender client, _ int) reply {
			return sender.send("PUT", "", "")
		}) {
			result.expectStatus(200)
		}
	}
	c.send("PUT", "", "", "X-Amz-Acl: public-read").expectError(409, "BucketAlreadyOwnedByYou")
}
