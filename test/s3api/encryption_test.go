package s3api

import (
	"fmt"
	"testing"
)

const (
	encryptionHeader  = "X-Amz-Server-Side-Encryption"
	encryptionRequest = encryptionHeader + ": AES256"
)

func (c client) TestEveryUploadIsEncrypted(_ *testing.T) {
	c.send("PUT", "default", "hello").expectStatus(200).expectHeader(encryptionHeader, "AES256")
	c.send("PUT", "asked", "hello", encryptionRequest).expectStatus(200).expectHeader(encryptionHeader, "AES256")
	c.send("HEAD", "default", "").expectHeader(encryptionHeader, "AES256")
	c.send("GET", "asked", "", "Range: bytes=1-2").expectStatus(206).expectHeader(encryptionHeader, "AES256")
	c.send("PUT", "asked", "", "X-Amz-Copy-Source: "+c.bucket+"/asked", encryptionRequest).
		expectStatus(200).expectHeader(encryptionHeader, "AES256")
	c.send("GET", "asked", "").expectBody("hello")

	created := c.send("POST", "parts?uploads", "", encryptionRequest).
		expectStatus(200).expectHeader(encryptionHeader, "AES256")
	target := "parts?uploadId=" + created.findTexts("UploadId")[0]
	c.send("PUT", target+"&partNumber=3", "hello").expectStatus(200).expectHeader(encryptionHeader, "AES256")
	c.send("POST", target, `<CompleteMultipartUpload><Part><PartNumber>3</PartNumber>
		<ETag>5d41402abc4b2a76b9719d911017c592</ETag></Part></CompleteMultipartUpload>`).
		expectStatus(200).expectHeader(encryptionHeader, "AES256")
	c.send("GET", "parts", "").expectBody("hello").expectHeader(encryptionHeader, "AES256")

	c.send("PUT", "default", "jello", encryptionHeader+": ROT13").expectError(400, "InvalidArgument")
	c.send("GET", "default", "", encryptionRequest).expectError(400, "InvalidArgument")
	c.send("GET", "default", "").expectBody("hello")
}

func (c client) TestBucketEncryptionIsAlwaysAES256(_ *testing.T) {
	putAlgorithm := func(algorithm string) reply {
		return c.send("PUT",
			"?encryption", fmt.Sprintf(`<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault>
			<SSEAlgorithm>%s</SSEAlgorithm></ApplyServerSideEncryptionByDefault></Rule>
			</ServerSideEncryptionConfiguration>`, algorithm))
	}
	putAlgorithm("AES256").expectStatus(200)
	putAlgorithm("aws:kms").expectError(501, "NotImplemented")
	putAlgorithm("").expectError(400, "InvalidArgument")
	c.send("DELETE", "?encryption", "").expectStatus(204)
	c.send("GET", "?encryption", "").expectTexts("Rule/ApplyServerSideEncryptionByDefault/SSEAlgorithm", "AES256")
}
