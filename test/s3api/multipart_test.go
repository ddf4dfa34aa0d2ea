package s3api

import (
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/minio/crc64nvme"
	"github.com/stretchr/testify/require"
)

const minPartSize = 5 << 20

func (c client) createUpload(key string, headers ...string) string {
	return c.send("POST", key+"?uploads", "", headers...).expectStatus(200).findTexts("UploadId")[0]
}

func formatPart(number int, etag string) string {
	return fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, etag)
}

// uploadPart returns the part's element for completeUpload.
func (c client) uploadPart(key, id string, number int, body string) string {
	return formatPart(number, c.send("PUT", fmt.Sprintf("%s?partNumber=%d&uploadId=%s", key, number, id), body).
		expectStatus(200).header.Get("ETag"))
}

func (c client) completeUpload(key, id, parts string, headers ...string) reply {
	return c.send("POST", key+"?uploadId="+id,
		"<CompleteMultipartUpload>"+parts+"</CompleteMultipartUpload>", headers...)
}

func (c client) TestCompletionIsIdempotent(_ *testing.T) {
	const etag = `"62109206880d38a4010a98e11243924a-1"`
	id := c.createUpload("key", "Content-Type: image/jpeg")
	part := c.uploadPart("key", id, 1, "hello")
	c.send("GET", "?uploads", "").expectTexts("Upload/UploadId", id)
	for _, result := range c.sendConcurrently(4, func(sender client, _ int) reply {
		return sender.completeUpload("key", id, part)
	}) {
		result.expectStatus(200).expectTexts("ETag", etag)
	}
	c.completeUpload("key", id, part).expectTexts("ETag", etag)
	c.send("GET", "key", "").expectBody("hello").expectHeader("ETag", etag).expectHeader("Content-Type", "image/jpeg")
	c.send("GET", "", "").expectTexts("Contents/ETag", etag)
	c.send("GET", "?uploads", "").expectStatus(200).expectTexts("Upload/UploadId")

	c.send("DELETE", "key", "").expectStatus(204)
	c.completeUpload("key", id, part).expectStatus(200)
	c.send("GET", "key", "").expectError(404, "NoSuchKey")
}

func (c client) TestPartListIsValidated(_ *testing.T) {
	id, large := c.createUpload("key"), generateBody(minPartSize)
	first, small, fifth := c.uploadPart("key", id, 1, large),
		c.uploadPart("key", id, 2, "small"), c.uploadPart("key", id, 5, large)
	c.uploadPart("key", id, 9, "replaced")
	last := c.uploadPart("key", id, 9, "hello")
	c.send("GET", "key?max-parts=2&part-number-marker=1&uploadId="+id, "").
		expectTexts("Part/PartNumber", "2", "5").expectTexts("IsTruncated", "true")
	c.send("PUT", "key?partNumber=10001&uploadId="+id, "hello").expectError(400, "InvalidArgument")
	for parts, code := range map[string]string{
		small + last: "EntityTooSmall", formatPart(1, helloETag): "InvalidPart",
		formatPart(3, helloETag): "InvalidPart",
		fifth + first:            "InvalidPartOrder", first + first: "InvalidPartOrder", "": "MalformedXML",
	} {
		c.completeUpload("key", id, parts).expectError(400, code)
	}
	c.completeUpload("other", id, last).expectError(404, "NoSuchUpload")
	c.completeUpload("key", "malformed", last).expectError(404, "NoSuchUpload")

	c.completeUpload("key", id, first+fifth+formatPart(9, helloETag[1:33])).expectStatus(200)
	c.send("GET", "key", "").expectBody(large + large + "hello")
	c.send("GET", "key?partNumber=3", "").expectStatus(206).
		expectBody("hello").expectHeader("x-amz-mp-parts-count", "3")
	c.send("GET", "key", "", fmt.Sprintf("Range: bytes=%d-%d", minPartSize-2, minPartSize+1)).
		expectBody(large[minPartSize-2:] + large[:2])
	c.send("GET", "key?attributes", "", "X-Amz-Object-Attributes: ObjectParts,ObjectSize").
		expectTexts("ObjectParts/Part/PartNumber", "1", "2", "3")

	id = c.createUpload("empty")
	c.completeUpload("empty", id, c.uploadPart("empty", id, 1, "")).expectStatus(200)
	c.send("GET", "empty", "").expectBody("")
}

func (c client) TestCompletionOrAbortWins(_ *testing.T) {
	for round := range 10 {
		key := fmt.Sprint("key", round)
		id := c.createUpload(key)
		part := c.uploadPart(key, id, 1, "hello")
		replies := c.sendConcurrently(2, func(sender client, index int) reply {
			if index == 0 {
				return sender.completeUpload(key, id, part)
			}
			return sender.send("DELETE", key+"?uploadId="+id, "")
		})
		if completion, abort := replies[0], replies[1]; completion.status == 200 {
			abort.expectError(404, "NoSuchUpload")
			c.send("GET", key, "").expectBody("hello")
		} else {
			completion.expectError(404, "NoSuchUpload")
			abort.expectStatus(204)
			c.send("GET", key, "").expectError(404, "NoSuchKey")
		}
		c.send("PUT", key+"?partNumber=2&uploadId="+id, "hello").expectError(404, "NoSuchUpload")
	}
}

func (c client) TestFailingPartDoesNotHarmItsRetry(_ *testing.T) {
	id, body := c.createUpload("key"), generateBody(9<<20)
	firstAttempt := c.dial()
	firstAttempt.writeHeader(c.newRequest("PUT", "key?partNumber=1&uploadId="+id, body))
	firstAttempt.writeText(body[:len(body)-2])
	part := c.withOtherGateway().uploadPart("key", id, 1, body)
	firstAttempt.writeText(string([]byte{^body[len(body)-2], 0}))
	firstAttempt.readReply().expectError(400, "XAmzContentSHA256Mismatch")
	c.completeUpload("key", id, part).expectStatus(200)
	c.send("GET", "key", "").expectBody(body)
}

func (c client) TestMultipartChecksums(t *testing.T) {
	large := generateBody(minPartSize)
	partChecksums, wholeChecksum := crc32.NewIEEE(), crc64nvme.New()
	for _, part := range []string{large, "hello"} {
		partChecksum := crc32.NewIEEE()
		partChecksum.Write([]byte(part))
		partChecksums.Write(partChecksum.Sum(nil))
		wholeChecksum.Write([]byte(part))
	}
	for algorithm, expected := range map[string]string{
		"CRC32":     base64.StdEncoding.EncodeToString(partChecksums.Sum(nil)) + "-2",
		"CRC64NVME": base64.StdEncoding.EncodeToString(wholeChecksum.Sum(nil)),
	} {
		header, id := "x-amz-checksum-"+algorithm, c.createUpload("key", "X-Amz-Checksum-Algorithm: "+algorithm)
		parts := c.uploadPart("key", id, 1, large) + c.uploadPart("key", id, 2, "hello")
		c.completeUpload("key", id, parts, header+": "+helloCRC64NVME).expectError(400, "BadDigest")
		c.completeUpload("key", id, parts).expectTexts("Checksum"+algorithm, expected)
		require.Equal(t, expected, c.send("HEAD", "key", "", "X-Amz-Checksum-Mode: ENABLED").header.Get(header))
	}
}

// Each completion has to read the part, and all but one can find it gone.
func (c client) TestConcurrentCompletionsThatAddAChecksumAllSucceed(_ *testing.T) {
	for range 10 {
		id := c.createUpload("key")
		part := c.uploadPart("key", id, 1, "hello")
		for _, result := range c.sendConcurrently(16, func(sender client, index int) reply {
			time.Sleep(time.Duration(index) * 500 * time.Microsecond)
			return sender.completeUpload("key", id, part, "X-Amz-Checksum-Crc32: "+helloCRC32)
		}) {
			result.expectStatus(200)
		}
	}
}
