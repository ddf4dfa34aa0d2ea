package s3api

import (
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func (c client) TestUnusualKeysStayDistinct(t *testing.T) {
	keys := []string{"a", "a/b", "a b", "a+b", "100%", "a%2Fb",
		"a//b", "/a", "a/", "a/../b", "a?b#c", "a;b", "urn:oid:1",
		"\u00e4", "a\u0308", "<a&b>", "a\r\nb", " a ", ".", "a?versionId=null", strings.Repeat("k", 1024)}
	slices.Sort(keys)
	sdk, copies := c.newSDK(), c.withNewBucket()
	var identifiers []types.ObjectIdentifier
	for _, key := range keys {
		_, err := sdk.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: &c.bucket, Key: &key, Body: strings.NewReader(key),
		})
		require.NoError(t, err, key)
		identifiers = append(identifiers, types.ObjectIdentifier{Key: &key})
	}
	for _, key := range keys {
		c.send("GET", escapeKey(key), "").expectBody(key)
		copies.send("PUT", escapeKey(key), "", "X-Amz-Copy-Source: "+c.bucket+"/"+escapeKey(key)).expectStatus(200)
		presigned, err := s3.NewPresignClient(sdk).PresignGetObject(t.Context(), &s3.GetObjectInput{
			Bucket: &copies.bucket, Key: &key,
		})
		require.NoError(t, err)
		c.sendToURL("GET", presigned.URL, "").expectBody(key)
	}
	c.send("GET", "", "").expectTexts("Contents/Key", keys...)
	for index, encoded := range c.send("GET", "?encoding-type=url&list-type=2", "").findTexts("Contents/Key") {
		decoded, err := url.QueryUnescape(encoded)
		require.NoError(t, err)
		require.Equal(t, keys[index], decoded)
	}
	_, err := sdk.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{
		Bucket: &c.bucket, Delete: &types.Delete{Objects: identifiers},
	})
	require.NoError(t, err)
	c.send("GET", "", "").expectStatus(200).expectTexts("Contents/Key")
}

func (c client) TestKeyEncodingAndLimits(_ *testing.T) {
	c.send("PUT", "a%20b%2Bc%25//../%C3%A4~", "hello").expectStatus(200)
	c.send("GET", "", "").expectTexts("Contents/Key", "a b+c%//../ä~")
	c.putKeys("z", "z\x00", "z\x00\x01")
	c.send("GET", "?encoding-type=url&prefix=z", "").expectTexts("Contents/Key", "z", "z%00", "z%00%01")
	c.send("PUT", strings.Repeat("k", 1025), "hello").expectError(400, "KeyTooLongError")
	c.send("PUT", "%FF", "hello").expectError(400, "InvalidURI")
}

func (c client) TestSignatures(_ *testing.T) {
	c.send("PUT", "key", "hello", "Accept-Encoding: identity").expectStatus(200)
	c.send("GET", "?uploads", "").expectStatus(200)
	c.withCredentials(aws.Credentials{
		AccessKeyID: c.credentials.AccessKeyID, SecretAccessKey: "wrong",
	}).send("GET", "key", "").expectError(403, "SignatureDoesNotMatch")
	c.withCredentials(aws.Credentials{AccessKeyID: "UNKNOWN", SecretAccessKey: "wrong"}).
		send("GET", "key", "").expectError(403, "InvalidAccessKeyId")
	c.region = "us-west-1"
	c.send("GET", "key", "").expectBody("hello")
	c.clockOffset = -20 * time.Minute
	c.send("GET", "key", "").expectError(403, "RequestTimeTooSkewed")
}

func (c client) TestVirtualHostURL(t *testing.T) {
	request := newUnsignedRequest(t, "PUT", c.endpoint+"/directory/key", "hello")
	request.Host = c.bucket + "." + virtualHostDomain + ":" + request.URL.Port()
	c.signRequest(request, "hello")
	c.sendRequest(request).expectStatus(200)
	c.send("GET", "directory/key", "").expectBody("hello")
}

func (c client) TestVirtualHostOfUnknownDomainIsRefused(t *testing.T) {
	sendToHost := func(host, method, path string) reply {
		request := newUnsignedRequest(t, method, c.endpoint+path, "")
		request.Host = host
		c.signRequest(request, "")
		return c.sendRequest(request)
	}
	hostBucket, path := "photos."+c.bucket, "/"+c.bucket+"/a.jpg"
	host := hostBucket + ".example.test"
	sendToHost(host, "PUT", "/"+c.bucket+"/before").expectStatus(200)
	sendToHost(virtualHostDomain, "PUT", "/"+hostBucket).expectStatus(200)

	for _, spelling := range []string{host, strings.ToUpper(host) + ".:9000"} {
		sendToHost(spelling, "PUT", path).expectError(400, "InvalidRequest")
		sendToHost(spelling, "GET", "/").expectError(400, "InvalidRequest")
	}
	c.send("GET", "", "").expectTexts("Contents/Key", "before")
	sendToHost(host, "PUT", "/"+hostBucket+"/a.jpg").expectStatus(200)
	sendToHost(hostBucket+"."+virtualHostDomain+".", "GET", "/a.jpg").expectStatus(200)
}
