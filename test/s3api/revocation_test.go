package s3api

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"
)

// beginRequest returns once the request is authorized. Its result sends the body.
func (c client) beginRequest(method, target, body string) (finish func() reply) {
	connection := c.dial()
	connection.writeHeader(c.newRequest(method, target, body, "Expect: 100-continue"))
	connection.readReply().expectStatus(100)
	return func() reply {
		connection.writeText(body)
		return connection.readReply()
	}
}

func (c client) TestRevocationEndsRequestsInProgress(t *testing.T) {
	c.putKeys("key")
	credentials := aws.Credentials{AccessKeyID: "AKIA-" + c.bucket, SecretAccessKey: "the leaked secret"}
	require.Zero(t, c.importKey(credentials.AccessKeyID, credentials.SecretAccessKey, "--owner", c.bucket).ExitCode)
	leaked, id := c.withCredentials(credentials), c.createUpload("key")
	completion := "<CompleteMultipartUpload>" + c.uploadPart("key", id, 1, "hello") + "</CompleteMultipartUpload>"
	beginRequests := func() []func() reply {
		return []func() reply{
			leaked.beginRequest("PUT", "key", generateBody(300<<10)),
			leaked.beginRequest("PUT", "key?partNumber=2&uploadId="+id, "hello"),
			leaked.beginRequest("POST", "key?uploadId="+id, completion),
			leaked.beginRequest("PUT", "key?tagging", "<Tagging><TagSet/></Tagging>"),
			leaked.beginRequest("POST", "?delete", buildDeleteDocument(true, "key")),
			leaked.beginRequest("PUT", "?versioning",
				"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"),
		}
	}
	beforeImport, afterImport := beginRequests(), beginRequests()
	c.runPhotostore("key", "revoke", credentials.AccessKeyID)
	for _, finish := range beforeImport {
		finish().expectError(403, "AccessDenied")
	}
	require.Zero(t, c.importKey(credentials.AccessKeyID, "the rotated secret", "--owner", c.bucket).ExitCode)
	for _, finish := range afterImport {
		finish().expectError(403, "AccessDenied")
	}
	c.send("GET", "key", "").expectBody("key")
}

func (c client) TestSuspensionEndsRestrictedTagChangeInProgress(_ *testing.T) {
	c.enableVersioning()
	c.putKeys("key")
	finish := c.withNewKey("--write", c.bucket, "--deny-destroy").
		beginRequest("PUT", "key?tagging", "<Tagging><TagSet/></Tagging>")
	c.send("PUT", "?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>").
		expectStatus(200)
	finish().expectError(403, "AccessDenied")
}

func (c client) TestKeyWithoutDeletesDestroysNothingByOverwriting(_ *testing.T) {
	const key = "uploads/cat.jpg"
	uploader := c.withNewKey("--read", c.bucket, "--write", c.bucket, "--deny-deletes")
	uploader.putKeys(key, "source")
	id := uploader.createUpload(key)
	for _, result := range []reply{
		uploader.send("PUT", key, ""),
		uploader.send("PUT", key, "", c.formatSourceHeader("source")),
		uploader.completeUpload(key, id, uploader.uploadPart(key, id, 1, "hello")),
		c.postForm(uploader.presignForm(formLifetime), nil, "hello"),
	} {
		result.expectError(403, "AccessDenied")
	}
	c.enableVersioning()
	uploader.send("PUT", key, "hello").expectStatus(200)
	c.send("GET", key+"?versionId=null", "").expectBody(key)
}

func (c client) TestRestrictedKeyChangesNoObjectWhileVersioningIsSuspended(_ *testing.T) {
	c.enableVersioning()
	c.putKeys("key")
	c.send("PUT", "?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>").
		expectStatus(200)
	application := c.withNewKey("--write", c.bucket, "--deny-destroy")
	application.send("PUT", "key", "hello").expectError(403, "AccessDenied")
	application.send("DELETE", "key", "").expectError(403, "AccessDenied")
	application.putKeys("new")
}
