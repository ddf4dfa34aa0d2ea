package s3api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c client) TestPartsOfObjectAreNumberedByPosition(_ *testing.T) {
	id, large := c.createUpload("key"), generateBody(5<<20)
	c.completeUpload("key", id, c.uploadPart("key", id, 2, large)+c.uploadPart("key", id, 5, "hello")).expectStatus(200)
	const attributes = "X-Amz-Object-Attributes: ObjectParts"
	c.send("GET", "key?attributes", "", attributes).expectTexts("ObjectParts/Part/PartNumber", "1", "2")
	c.send("GET", "key?attributes", "", attributes, "X-Amz-Part-Number-Marker: 1").
		expectTexts("ObjectParts/Part/Size", "5").expectTexts("ObjectParts/NextPartNumberMarker", "2")
	c.send("GET", "key?attributes", "", attributes, "X-Amz-Part-Number-Marker: 9").expectTexts("ObjectParts/Part/Size")
	c.send("GET", "key?partNumber=2", "").expectBody("hello")
}

func (c client) TestRepeatedCompletionIsVerified(_ *testing.T) {
	id := c.createUpload("key", "X-Amz-Checksum-Algorithm: CRC32", "X-Amz-Checksum-Type: FULL_OBJECT")
	part := c.uploadPart("key", id, 1, "hello")
	withChecksum := func(value string) string {
		return strings.Replace(part, "</Part>", "<ChecksumCRC32>"+value+"</ChecksumCRC32></Part>", 1)
	}
	for range 2 {
		c.completeUpload("key", id, withChecksum(helloCRC32),
			"X-Amz-Checksum-Crc32: "+helloCRC32, "X-Amz-Mp-Object-Size: 5").expectStatus(200)
	}
	c.completeUpload("key", id, part, "X-Amz-Checksum-Crc32: AAAAAQ==").expectError(400, "BadDigest")
	c.completeUpload("key", id, part, "X-Amz-Mp-Object-Size: 99").expectError(400, "InvalidRequest")
	for _, parts := range []string{
		formatPart(7, helloETag), part + formatPart(2, "undefined"), withChecksum("AAAAAQ=="),
		formatPart(1, strings.Trim(helloETag, `"`)+"x"),
	} {
		c.completeUpload("key", id, parts).expectError(404, "NoSuchUpload")
	}
}

func (c client) TestCompletionToleratesIdenticalPart(t *testing.T) {
	for range 30 {
		id := c.createUpload("key")
		part := c.uploadPart("key", id, 1, "hello")
		completion := c.sendConcurrently(2, func(sender client, index int) reply {
			if index == 1 {
				return sender.send("PUT", "key?partNumber=1&uploadId="+id, "hello")
			}
			return sender.completeUpload("key", id, part)
		})[0]
		// A completion that the store has delayed gets 503 if the part is a later request (invariant I6).
		require.Contains(t, []int{200, 503}, completion.status, completion.body)
		if completion.status == 200 {
			c.send("GET", "key", "").expectBody("hello")
		}
	}
}

func (c client) TestMultipartUploadOfKeyThatXMLCannotCarry(_ *testing.T) {
	for _, key := range []string{escapeKey("a\x01"), escapeKey("a\uffff")} {
		id := c.createUpload(key)
		part := c.uploadPart(key, id, 1, "hello")
		c.send("GET", key+"?uploadId="+id, "").expectTexts("Part/ETag", helloETag)
		c.completeUpload(key, id, part).expectStatus(200).expectTexts("Bucket", c.bucket)
		c.send("GET", key, "").expectBody("hello")
	}
}

func (c client) TestListBucketsFiltersByRegion(_ *testing.T) {
	for region, names := range map[string][]string{"us-east-1": {c.bucket}, "eu-north-1": nil} {
		request := newUnsignedRequest(c.t, "GET", c.endpoint+"/?prefix="+c.bucket+"&bucket-region="+region, "")
		c.signRequest(request, "")
		c.sendRequest(request).expectStatus(200).expectTexts("Buckets/Bucket/Name", names...)
	}
}

func (c client) TestRepeatedCompletionNamesEncryption(_ *testing.T) {
	id := c.createUpload("key")
	part := c.uploadPart("key", id, 1, "hello")
	complete := func(sender client, _ int) reply { return sender.completeUpload("key", id, part) }
	for _, result := range append(c.sendConcurrently(4, complete), complete(c, 0)) {
		result.expectStatus(200).expectHeader("x-amz-server-side-encryption", "AES256")
	}
}
