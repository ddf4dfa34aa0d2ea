package s3api

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"hash"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"
)

// sendWithTrailer uploads "hello" as one unsigned chunk, without a Content-Length.
func (c client) sendWithTrailer(key, trailer string, headers ...string) reply {
	body := "5\r\nhello\r\n0\r\n" + trailer + "\r\n"
	headers = append(headers, "X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER",
		"X-Amz-Decoded-Content-Length: 5")
	request := newUnsignedRequest(c.t, "PUT", c.endpoint+"/"+c.bucket+"/"+key, body, headers...)
	request.ContentLength = -1
	c.signRequest(request, body)
	return c.sendRequest(request)
}

func (c client) TestUnsignedChunksWithTrailer(_ *testing.T) {
	for name, value := range map[string]string{
		"x-amz-checksum-crc32": helloCRC32, "x-amz-checksum-crc64nvme": helloCRC64NVME,
	} {
		c.sendWithTrailer(name, name+":"+value+"\r\n", "X-Amz-Trailer: "+name).
			expectStatus(200).expectHeader(name, value).expectHeader("ETag", helloETag)
		c.send("GET", name, "", "X-Amz-Checksum-Mode: ENABLED").expectBody("hello").expectHeader(name, value)
	}
	c.sendWithTrailer("plain", "", "Content-Encoding: aws-chunked").expectStatus(200)
	c.send("GET", "plain", "").expectBody("hello").expectHeader("Content-Encoding", "")
	c.sendWithTrailer("gzip", "", "Content-Encoding: gzip, aws-chunked").expectStatus(200)
	c.send("GET", "gzip", "", "Accept-Encoding: identity").expectBody("hello").expectHeader("Content-Encoding", "gzip")
}

type closableHash struct{ hash.Hash }

func (closableHash) Close() {}

func (c client) TestSignedChunks(t *testing.T) {
	sendChunks := func(key string, trailer http.Header, storedBody string) reply {
		request := newUnsignedRequest(t, "PUT", c.endpoint+"/"+c.bucket+"/"+key, "hello")
		request.Trailer = trailer
		request = signer.StreamingSignV4(request, c.credentials.AccessKeyID, c.credentials.SecretAccessKey,
			"", "us-east-1", 5, time.Now().UTC(), closableHash{sha256.New()})
		encoded, err := io.ReadAll(request.Body)
		require.NoError(t, err)
		request.Body, request.GetBody = io.NopCloser(
			bytes.NewReader(bytes.Replace(encoded, []byte("hello"), []byte(storedBody), 1))), nil
		return c.sendRequest(request)
	}
	sendChunks("plain", nil, "hello").expectStatus(200).expectHeader("ETag", helloETag)
	sendChunks("trailer", http.Header{"x-amz-checksum-crc32": {helloCRC32}}, "hello").
		expectStatus(200).expectHeader("x-amz-checksum-crc32", helloCRC32)
	sendChunks("altered", nil, "jello").expectError(403, "SignatureDoesNotMatch")
	c.send("GET", "altered", "").expectError(404, "NoSuchKey")
}

func (c client) TestEveryChecksumAlgorithmRoundTrips(t *testing.T) {
	sdk, body := c.newSDK(), generateBody(100_000)
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		_, err := sdk.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &c.bucket, Key: new("key"), Body: strings.NewReader(body), ChecksumAlgorithm: algorithm,
		})
		require.NoError(t, err, algorithm)
		require.NotEmpty(t,
			c.send("HEAD", "key", "", "X-Amz-Checksum-Mode: ENABLED").header.Get("x-amz-checksum-"+string(algorithm)))
		output, err := sdk.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &c.bucket, Key: new("key")})
		require.NoError(t, err)
		content, err := io.ReadAll(output.Body)
		require.NoError(t, err, "the SDK verifies the checksum at the end of the body")
		require.Equal(t, body, string(content))
	}
}

func (c client) TestRefusedUploadLeavesObjectUnchanged(_ *testing.T) {
	const announcement = "X-Amz-Trailer: x-amz-checksum-crc32"
	c.send("PUT", "key", "original").expectStatus(200)
	c.sendWithTrailer("key", "x-amz-checksum-crc32:AAAAAA==\r\n", announcement).expectError(400, "BadDigest")
	c.sendWithTrailer("key", "", announcement).expectError(400, "MalformedTrailerError")
	c.sendWithTrailer("key", "x-amz-checksum-crc32c:"+helloCRC32+"\r\n", announcement).
		expectError(400, "MalformedTrailerError")
	c.sendWithTrailer("key", "x-amz-checksum-crc32:"+helloCRC32+"\r\n", announcement,
		"X-Amz-Checksum-Crc32: "+helloCRC32).expectError(400, "InvalidRequest")
	for header, code := range map[string]string{
		"X-Amz-Checksum-Crc32: " + helloCRC32:              "BadDigest",
		"Content-MD5: " + helloMD5:                         "BadDigest",
		"Content-MD5: abc":                                 "InvalidDigest",
		"X-Amz-Content-Sha256: " + strings.Repeat("0", 64): "XAmzContentSHA256Mismatch",
		"X-Amz-Meta-A: " + strings.Repeat("a", 2048):       "MetadataTooLarge",
		"X-Amz-Tagging: a=1&a=2":                           "InvalidTag",
	} {
		c.send("PUT", "key", "jello", header).expectError(400, code)
	}
	for _, header := range []string{
		"X-Amz-Server-Side-Encryption: aws:kms", "X-Amz-Server-Side-Encryption-Customer-Algorithm: AES256",
		"X-Amz-Object-Lock-Future: ON", "X-Amz-Grant-Read: id=other", "X-Amz-Acl: public-read-write",
		"X-Amz-Storage-Class: GLACIER", "X-Amz-Write-Offset-Bytes: 8", "X-Amz-Checksum-Xxhash64: AAAAAAAAAAA=",
	} {
		c.send("PUT", "key", "jello", header).expectError(501, "NotImplemented")
	}
	c.send("PUT", "key?x-amz-server-side-encryption=aws:kms", "jello").expectError(501, "NotImplemented")
	c.send("PUT", "key?restore", "jello").expectError(501, "NotImplemented")
	c.send("DELETE", "key?legal-hold", "").expectError(501, "NotImplemented")
	c.send("GET", "key", "").expectBody("original")
}

func (c client) TestStoredHeaders(t *testing.T) {
	headers := []string{
		"Content-Type: image/jpeg", "Content-Disposition: inline", "Content-Language: fi",
		"Cache-Control: max-age=60", "Expires: 0", "X-Amz-Meta-Camera: x",
	}
	c.send("PUT", "key?x-id=PutObject",
		"hello", append(headers, "X-Amz-Acl: private", "X-Amz-Storage-Class: STANDARD")...).expectStatus(200)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		c.send("HEAD", "key", "").expectHeader(name, value)
	}
	connection := c.dial()
	connection.writeHeader(c.newRequest("GET", "key", "", "Connection: close"))
	wireBytes, err := io.ReadAll(connection.reader)
	require.NoError(t, err)
	require.Contains(t, string(wireBytes), "\r\nx-amz-meta-camera: x\r\n")
	require.Contains(t, string(wireBytes), "\r\nETag: "+helloETag+"\r\n")

	c.send("PUT", "page", "<html><script>").expectStatus(200)
	c.send("GET", "page", "").expectHeader("Content-Type", "binary/octet-stream")
}

// connection gives a test control over the bytes of one HTTP connection.
type connection struct {
	t      testing.TB
	socket net.Conn
	reader *bufio.Reader
}

func (c client) dial() connection {
	scheme, address, _ := strings.Cut(c.endpoint, "://")
	socket, err := net.Dial("tcp", address)
	require.NoError(c.t, err)
	if scheme == "https" {
		socket = tls.Client(socket, &tls.Config{RootCAs: c.certificates, ServerName: "127.0.0.1"})
	}
	c.t.Cleanup(func() { socket.Close() })
	require.NoError(c.t, socket.SetDeadline(time.Now().Add(time.Minute)))
	return connection{t: c.t, socket: socket, reader: bufio.NewReader(socket)}
}

func (c connection) writeHeader(request *http.Request) {
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n",
		request.Method, request.URL.RequestURI(), request.URL.Host, request.ContentLength)
	require.NoError(c.t, request.Header.Write(&text))
	c.writeText(text.String() + "\r\n")
}

func (c connection) writeText(text string) {
	_, err := io.WriteString(c.socket, text)
	require.NoError(c.t, err)
}

func (c connection) readReply() reply {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	defer response.Body.Close()
	return readReply(c.t, response)
}

func (c client) TestShortBodyStoresNothing(t *testing.T) {
	connection := c.dial()
	connection.writeHeader(c.newRequest("PUT", "key", "hellohello"))
	connection.writeText("hello")
	require.NoError(t, connection.socket.(interface{ CloseWrite() error }).CloseWrite())
	connection.readReply().expectError(400, "IncompleteBody")
	c.send("GET", "key", "").expectError(404, "NoSuchKey")
}

func (c client) TestUploadWithoutLengthIsRefused(t *testing.T) {
	connection := c.dial()
	address, err := url.Parse(c.presignURL("PUT", "key"))
	require.NoError(t, err)
	connection.writeText("PUT " + address.RequestURI() + " HTTP/1.1\r\nHost: " + address.Host + "\r\n\r\n")
	connection.readReply().expectError(411, "MissingContentLength")
}

func (c client) TestExpectContinue(_ *testing.T) {
	const expect = "Expect: 100-continue"
	connection := c.dial()
	for _, body := range []string{"", "hello"} {
		connection.writeHeader(c.newRequest("PUT", "key", body, expect))
		connection.readReply().expectStatus(100)
		connection.writeText(body)
		connection.readReply().expectStatus(200)
	}

	wrongSecret, missingBucket := c, c
	wrongSecret.credentials.SecretAccessKey, missingBucket.bucket = "wrong", "missing-bucket"
	for status, sender := range map[int]client{403: wrongSecret, 404: missingBucket} {
		connection := c.dial()
		connection.writeHeader(sender.newRequest("PUT", "key", "jello", expect))
		connection.readReply().expectStatus(status)
	}
	c.send("GET", "key", "").expectBody("hello")
}

// Each request declares a size past a limit and sends no body, so a reply proves that none was read.
func (c client) TestOversizedBodyIsRefusedBeforeItIsRead(_ *testing.T) {
	uploadID := c.createUpload("key")
	for _, limit := range []struct {
		method, target string
		size           int64
		code           string
	}{
		{"PUT", "key", 5 << 30, "EntityTooLarge"},
		{"PUT", "key?partNumber=1&uploadId=" + uploadID, 5 << 30, "EntityTooLarge"},
		{"POST", "key?uploadId=" + uploadID, 4 << 20, "MaxMessageLengthExceeded"},
		{"POST", "?delete", 4 << 20, "MaxMessageLengthExceeded"},
		{"PUT", "?lifecycle", 1 << 20, "MaxMessageLengthExceeded"},
		{"PUT", "?cors", 64 << 10, "MaxMessageLengthExceeded"},
		{"PUT", "key?tagging", 64 << 10, "MaxMessageLengthExceeded"},
		{"PUT", "?policy", 20 << 10, "MaxMessageLengthExceeded"},
	} {
		request := newUnsignedRequest(c.t, limit.method,
			c.endpoint+"/"+c.bucket+"/"+limit.target, "x", "Expect: 100-continue")
		request.ContentLength = limit.size + 1
		c.signRequest(request, "")
		connection := c.dial()
		connection.writeHeader(request)
		connection.readReply().expectError(400, limit.code)
	}
}

func (c client) TestChunkFramingIsNeverStored(_ *testing.T) {
	const body, unsigned = "5\r\nhello\r\n0\r\n\r\n", "X-Amz-Content-Sha256: UNSIGNED-PAYLOAD"
	for _, header := range []string{
		"Content-Encoding: aws-chunked", "Content-Encoding: gzip, AWS-Chunked", "X-Amz-Decoded-Content-Length: 5",
	} {
		c.send("PUT", "key", body, header, unsigned).expectError(400, "InvalidArgument")
		c.send("PUT", "key", body, header).expectError(400, "InvalidArgument")
		c.sendToURL("PUT", c.presignURL("PUT", "key"), body, "Content-Encoding: aws-chunked").
			expectError(400, "InvalidArgument")
	}
	c.send("GET", "key", "").expectError(404, "NoSuchKey")
}
