package s3api

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"
)

// withNewKey creates an access key with the given flags of `photostore key create`.
func (c client) withNewKey(flags ...string) client {
	var key struct {
		ID     string `json:"access_key_id"`
		Secret string `json:"secret_access_key"`
	}
	require.NoError(c.t,
		json.Unmarshal([]byte(c.runPhotostore(append([]string{"key", "create", "--json"}, flags...)...)), &key))
	return c.withCredentials(aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret})
}

func (c client) TestKeyRights(t *testing.T) {
	c.putKeys("key")
	other := c.withNewBucket()
	other.putKeys("secret")
	reader, writer, owner := c.withNewKey("--read", c.bucket),
		c.withNewKey("--write", c.bucket), c.withNewKey("--owner", c.bucket)
	for _, request := range []struct {
		method, target, body       string
		allowsReader, allowsWriter bool
	}{
		{"GET", "key", "", true, false},
		{"GET", "?versions", "", true, false},
		{"GET", "key?tagging", "", true, false},
		{"HEAD", "", "", true, true},
		{"PUT", "new", "hello", false, true},
		{"POST", "new?uploads", "", false, true},
		{"POST", "?delete", buildDeleteDocument(true, "new"), false, true},
		{"DELETE", "new", "", false, true},
		{"DELETE", "?policy", "", false, false},
		{"PUT", "", "", false, false},
	} {
		for sender, isAllowed := range map[client]bool{
			reader: request.allowsReader, writer: request.allowsWriter, owner: true, c.withoutCredentials(): false,
		} {
			status := sender.send(request.method, request.target, request.body).status
			require.True(t, (isAllowed && status/100 == 2) || (!isAllowed && status == 403),
				"%+v: status %d", request, status)
		}
	}
	require.Equal(t, []string{c.bucket}, owner.listBuckets())
	other.withCredentials(owner.credentials).send("GET", "secret", "").expectError(403, "AccessDenied")
	owner.send("PUT", "copy", "", other.formatSourceHeader("secret")).expectError(403, "AccessDenied")
	writer.send("PUT", "copy", "", c.formatSourceHeader("key")).expectError(403, "AccessDenied")
}

func (c client) TestRevocationHoldsForNextRequest(t *testing.T) {
	c.putKeys("key")
	reader := c.withNewKey("--read", c.bucket)
	address := reader.withOtherGateway().presignURL("GET", "key")
	reader.send("GET", "key", "").expectBody("key")
	c.sendToURL("GET", address, "").expectBody("key")
	listing := c.runPhotostore("key", "list", "--json")
	require.Contains(t, listing, reader.credentials.AccessKeyID)
	require.NotContains(t, listing, reader.credentials.SecretAccessKey)

	c.runPhotostore("key", "revoke", reader.credentials.AccessKeyID)
	reader.send("GET", "key", "").expectError(403, "InvalidAccessKeyId")
	c.sendToURL("GET", address, "").expectError(403, "InvalidAccessKeyId")
}

func (c client) TestPresignedDownload(t *testing.T) {
	c.putKeys("key", "other")
	address := c.presignURL("GET", "key?response-content-disposition=attachment")
	c.sendToURL("GET", address, "").expectBody("key").expectHeader("Content-Disposition", "attachment")
	c.sendToURL("GET", strings.Replace(address, "/key?", "/other?", 1), "").expectError(403, "SignatureDoesNotMatch")
	c.sendToURL("DELETE", c.presignURL("GET", "key"), "").expectError(403, "SignatureDoesNotMatch")
	c.sendToURL("GET", c.presignURL("GET", "key?response-content-type=a%0D%0Ab:c"), "").
		expectError(400, "InvalidArgument")

	request := newUnsignedRequest(t, "GET", c.endpoint+"/"+c.bucket+"/key", "")
	version2 := signer.PreSignV2(*request, c.credentials.AccessKeyID,
		c.credentials.SecretAccessKey, 60, false).URL.String()
	c.sendToURL("GET", version2, "").expectBody("key")
	c.sendToURL("GET", strings.Replace(version2, "/key?", "/other?", 1), "").expectError(403, "SignatureDoesNotMatch")

	c.clockOffset = -2 * time.Minute
	c.sendToURL("GET", c.presignURL("GET", "key"), "").expectError(403, "AccessDenied")
}

func (c client) TestPresignedUpload(_ *testing.T) {
	headers := []string{"Content-Type: image/jpeg", "Content-MD5: " + helloMD5}
	address := c.presignURL("PUT", "key", headers...)
	c.sendToURL("PUT", address, "jello", headers...).expectError(400, "BadDigest")
	c.sendToURL("PUT", address, "jello", headers[0], "Content-MD5: "+computeContentMD5("jello")).
		expectError(403, "SignatureDoesNotMatch")
	c.sendToURL("PUT", address, "hello", append(headers, "X-Amz-Acl: public-read")...).expectError(403, "AccessDenied")
	c.sendToURL("PUT", address, "hello", append(headers, c.formatSourceHeader("other"))...).
		expectError(403, "AccessDenied")
	c.sendToURL("PUT", address, "hello", headers...).expectStatus(200)

	c.sendToURL("PUT", c.presignURL("PUT", "key?x-amz-checksum-crc32=NhCmhg%3D%3D"), "jello").
		expectError(400, "BadDigest")
	c.sendToURL("PUT", c.presignURL("PUT", "key?x-amz-server-side-encryption=aws:kms"), "jello").
		expectError(501, "NotImplemented")
	c.sendToURL("PUT",
		c.presignURL("PUT",
			"key?x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32&"+
				"x-amz-acl=public-read&x-amz-meta-a=1"), "cello").expectStatus(200)
	c.withoutCredentials().send("GET", "key", "").expectBody("cello").expectHeader("x-amz-meta-a", "1")
}

func (c client) TestPublicReadByACL(_ *testing.T) {
	anonymous := c.withoutCredentials().withOtherGateway()
	c.send("PUT", "key", "hello", "X-Amz-Acl: public-read").expectStatus(200)
	anonymous.send("GET", "key?v=2", "").expectBody("hello")
	anonymous.send("GET", "key?response-content-disposition=attachment", "").expectError(400, "InvalidRequest")
	anonymous.send("GET", "missing", "").expectError(403, "AccessDenied")
	publicACL := c.send("GET", "key?acl", "").
		expectTexts("AccessControlList/Grant/Permission", "READ", "FULL_CONTROL").body

	c.send("PUT", "key?acl", "", "X-Amz-Acl: private").expectStatus(200)
	anonymous.send("GET", "key", "").expectError(403, "AccessDenied")
	c.send("PUT", "key?acl", strings.Replace(publicACL, ">READ<", ">WRITE<", 1)).expectError(501, "NotImplemented")
	c.send("PUT", "key?acl", publicACL).expectStatus(200)
	anonymous.send("GET", "key", "").expectBody("hello")
}

func (c client) TestPublicReadByPolicy(_ *testing.T) {
	anonymous := c.withoutCredentials().withOtherGateway()
	policy := `{"Statement":{"Effect":"Allow","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::` +
		c.bucket + `/public/*"}}`
	c.putKeys("public/a", "private/a")
	anonymous.send("GET", "public/a", "").expectError(403, "AccessDenied")
	c.send("PUT", "?policy", policy).expectStatus(204)
	c.send("PUT", "?policy", strings.Replace(policy, "GetObject", "GetObjectTorrent", 1)).
		expectError(501, "NotImplemented")
	c.send("GET", "?policy", "").expectBody(policy)

	anonymous.send("GET", "public/a", "").expectBody("public/a")
	anonymous.send("GET", "public/missing", "").expectError(404, "NoSuchKey")
	for _, target := range []string{
		"private/a", "private/missing", "public/a?versionId=null", "public/a?tagging", "?prefix=public/",
	} {
		anonymous.send("GET", target, "").expectError(403, "AccessDenied")
	}
	anonymous.send("PUT", "public/a", "hello").expectError(403, "AccessDenied")
	c.send("DELETE", "?policy", "").expectStatus(204)
	anonymous.send("GET", "public/a", "").expectError(403, "AccessDenied")
}

func (c client) TestWriteKeyCannotPublishExistingObject(_ *testing.T) {
	c.putKeys("secret")
	writer := c.withNewKey("--write", c.bucket)
	writer.send("PUT", "own", "hello", "X-Amz-Acl: public-read").expectStatus(200)
	writer.send("PUT", "secret?acl", "", "X-Amz-Acl: public-read").expectError(403, "AccessDenied")
	writer.send("PUT", "secret?acl&versionId=null", c.send("GET", "own?acl", "").body).expectError(403, "AccessDenied")
	writer.send("PUT", "secret", "", c.formatSourceHeader("secret"),
		"X-Amz-Metadata-Directive: REPLACE", "X-Amz-Acl: public-read").
		expectError(403, "AccessDenied")
	c.withoutCredentials().send("GET", "secret", "").expectError(403, "AccessDenied")
	writer.send("PUT", "own?acl", "", "X-Amz-Acl: private").expectStatus(200)
}
