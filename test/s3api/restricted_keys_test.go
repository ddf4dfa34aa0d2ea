package s3api

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func (c client) TestKeyLimitedToPrefixes(t *testing.T) {
	c.putKeys("a,b/key", "c/key", "other/key")
	limited := c.withNewKey("--read", c.bucket, "--write", c.bucket, "--prefix", "a,b/", "--prefix", "c/")
	for prefix, isAllowed := range map[string]bool{"a%2Cb/": true, "c/": true, "other/": false, "c": false, "": false} {
		key := prefix + "key"
		upload := key + "?uploadId=" + c.createUpload(key)
		for _, result := range []reply{
			limited.send("PUT", key, "hello"),
			limited.send("GET", key, ""),
			limited.send("GET", key+"?tagging", ""),
			limited.send("PUT", key+"?acl", "", publicACLHeader),
			limited.send("PUT", "c/copy", "", "X-Amz-Copy-Source: "+c.bucket+"/"+key),
			limited.send("GET", "?list-type=2&prefix="+prefix, ""),
			limited.send("GET", "?versions&prefix="+prefix, ""),
			limited.send("GET", "?uploads&prefix="+prefix, ""),
			limited.send("GET", upload, ""),
			limited.send("PUT", upload+"&partNumber=1", "hello"),
			limited.send("DELETE", upload, ""),
			limited.send("DELETE", key, ""),
		} {
			require.True(t, (isAllowed && result.status/100 == 2) || (!isAllowed && result.status == 403),
				"%q: %+v", prefix, result)
		}
	}
	limited.send("HEAD", "", "").expectStatus(200)
	c.postForm(limited.presignForm(formLifetime), nil, "hello").expectError(403, "AccessDenied")
	limited.send("POST", "?delete", buildDeleteDocument(false, "other/key", "c/copy")).
		expectTexts("Error/Code", "AccessDenied").expectTexts("Deleted/Key", "c/copy")
	c.send("GET", "", "").expectTexts("Contents/Key", "other/key")
}

func (c client) TestKeyWithoutDeletes(_ *testing.T) {
	uploader := c.withNewKey("--write", c.bucket, "--deny-deletes")
	uploader.putKeys("key")
	uploader.send("DELETE", "key", "").expectError(403, "AccessDenied")
	uploader.send("DELETE", "key?versionId=null", "").expectError(403, "AccessDenied")
	uploader.send("POST", "?delete", buildDeleteDocument(true, "key")).expectError(403, "AccessDenied")
	uploader.send("DELETE", "key?uploadId="+uploader.createUpload("key"), "").expectStatus(204)
	c.send("GET", "key", "").expectBody("key")
}

// A lifecycle rule may expire the objects that have a tag.
func (c client) TestKeyWithoutDeletesCannotTagExistingObject(_ *testing.T) {
	const tags = "<Tagging><TagSet><Tag><Key>state</Key><Value>deleted</Value></Tag></TagSet></Tagging>"
	uploader := c.withNewKey("--read", c.bucket, "--write", c.bucket, "--deny-deletes")
	uploader.send("PUT", "key", "hello", "X-Amz-Tagging: state=new").expectStatus(200)
	uploader.send("PUT", "key?tagging", tags).expectError(403, "AccessDenied")
	uploader.send("DELETE", "key?tagging", "").expectError(403, "AccessDenied")
	uploader.send("PUT", "key", "", c.formatSourceHeader("key"),
		"X-Amz-Tagging-Directive: REPLACE", "X-Amz-Tagging: state=deleted").expectError(403, "AccessDenied")
	c.send("GET", "key?tagging", "").expectTexts("TagSet/Tag/Value", "new")
}

func (c client) TestKeyWithoutDestructionDeletesOnlyReversibly(_ *testing.T) {
	const key = "uploads/cat.jpg"
	application := c.withNewKey("--read", c.bucket, "--write", c.bucket, "--deny-destroy")
	application.putKeys(key)
	expectRefusals := func() {
		id := application.createUpload(key)
		for _, result := range []reply{
			application.send("DELETE", key, ""),
			application.send("DELETE", key+"?tagging", ""),
			application.send("PUT", key, "hello"),
			application.send("PUT", key, "", c.formatSourceHeader(key), "X-Amz-Metadata-Directive: REPLACE"),
			application.completeUpload(key, id, application.uploadPart(key, id, 1, "hello")),
			c.postForm(application.presignForm(formLifetime), nil, "hello"),
		} {
			result.expectError(403, "AccessDenied")
		}
		application.send("POST", "?delete", buildDeleteDocument(true, key)).expectTexts("Error/Code", "AccessDenied")
	}
	expectRefusals()

	c.enableVersioning()
	application.send("DELETE", key, "").expectHeader("x-amz-delete-marker", "true")
	application.send("DELETE", key, "").expectHeader("x-amz-delete-marker", "true")
	application.send("PUT", key, "hello").expectStatus(200)
	application.send("DELETE", key+"?tagging", "").expectStatus(204)
	application.send("DELETE", key+"?versionId=null", "").expectError(403, "AccessDenied")
	application.send("POST", "?delete",
		"<Delete><Object><Key>"+key+"</Key><VersionId>null</VersionId></Object></Delete>").
		expectTexts("Error/Code", "AccessDenied")

	c.send("PUT", "?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>").
		expectStatus(200)
	expectRefusals()
	c.send("GET", key+"?versionId=null", "").expectBody(key)
}

func (c client) importKey(id, input string, flags ...string) harness.CommandResult {
	command := c.cluster.NewCommand(c.cluster.Dev.Executable, append([]string{"key", "import", id}, flags...)...)
	command.Stdin = strings.NewReader(input)
	return harness.RunCommand(c.t, command)
}

func (c client) TestImportedKey(t *testing.T) {
	const secret = "wJalrXUtnFEMI/K7MDENG+bPxRfiCYEXAMPLEKEY"
	id := "AKIA-" + c.bucket
	require.Contains(t, c.importKey(id, "", "--read", c.bucket).Stderr, "standard input")
	require.Contains(t, c.importKey("a/b", secret, "--read", c.bucket).Stderr, "access key ID")
	require.Contains(t, c.importKey(id, secret, "--owner", c.bucket, "--deny-deletes").Stderr, "--owner excludes")
	require.Contains(t, c.importKey(id, secret, "--read", c.bucket, "--prefix", "").Stderr, "--prefix")
	require.Contains(t, c.importKey(id, "# uploader\n\n"+secret, "--read", c.bucket).Stderr, "comment")
	require.Zero(t, c.importKey(id+"-hash", "#"+secret+"\n", "--read", c.bucket).ExitCode)
	result := c.importKey(id, secret+"\r\n", "--read", c.bucket, "--json")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.NotContains(t, result.Stdout, secret)
	require.Contains(t, c.importKey(id, "another secret", "--owner", "*").Stderr, "already exists")

	c.putKeys("key")
	imported := c.withCredentials(aws.Credentials{AccessKeyID: id, SecretAccessKey: secret})
	imported.send("GET", "key", "").expectBody("key")
	imported.send("PUT", "key", "").expectError(403, "AccessDenied")
}
