package s3api

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

type logLine struct {
	Operation           string `json:"msg"`
	AccessKey           string `json:"access_key"`
	Key, Version, Error string
	Status              int
	Effect, ACL         string
	KeyCount            int    `json:"key_count"`
	CopySource          string `json:"copy_source"`
}

// parseRequestLog returns the JSON lines of text that belong to the client's bucket.
func (c client) parseRequestLog(text string) (lines []logLine) {
	for encoded := range strings.Lines(text) {
		if strings.Contains(encoded, `"bucket":"`+c.bucket+`"`) {
			var line logLine
			require.NoError(c.t, json.Unmarshal([]byte(encoded), &line))
			lines = append(lines, line)
		}
	}
	return lines
}

func TestRequestLog(t *testing.T) {
	t.Parallel()
	c := startEnvironment(t, 0).newClient(t, "http")
	owner, writer := c.credentials.AccessKeyID, c.withNewKey("--write", c.bucket)
	writerID, forger := writer.credentials.AccessKeyID, c
	forger.credentials.SecretAccessKey = "wrong"
	const unusualKey = "a\"\n{b}"

	c.enableVersioning()
	version := writer.send("PUT", escapeKey(unusualKey), "hello").header.Get("x-amz-version-id")
	formVersion := c.postForm(writer.presignForm(formLifetime), nil, "hello").header.Get("x-amz-version-id")
	c.send("GET", "uploads/cat.jpg", "").expectBody("hello")
	forger.send("DELETE", "key", "").expectStatus(403)
	writer.send("POST", "?delete", buildDeleteDocument(false, "key"), "X-Amz-Copy-Source: a/b").expectStatus(501)
	marker := writer.send("POST", "?delete", buildDeleteDocument(false, "key", "", "")).
		findTexts("Deleted/DeleteMarkerVersionId")[0]
	c.sendToURL("DELETE", writer.presignURL("DELETE", "uploads/cat.jpg?versionId="+formVersion), "").expectStatus(204)
	writer.send("DELETE", "key?versionId="+marker, "").expectStatus(204)
	c.send("PUT", escapeKey(unusualKey)+"?acl", "", publicACLHeader).expectStatus(200)
	longSource := c.bucket + "/" + escapeKey(strings.Repeat("ä", 512)) + "?versionId=null"
	c.send("PUT", "copy", "", "X-Amz-Copy-Source: "+longSource).expectStatus(404)
	c.cluster.Terminate("gateway-1")
	text := c.cluster.ReadLog("gateway-1")
	// A line is added after its response is sent, so the next request can overtake it.
	require.ElementsMatch(t, []logLine{
		{Operation: "CreateBucket", AccessKey: owner, Status: 200},
		{Operation: "PutBucketVersioning", AccessKey: owner, Status: 200},
		{Operation: "PutObject", AccessKey: writerID, Key: unusualKey, Version: version, Status: 200},
		{Operation: "PostObject", AccessKey: writerID, Key: "uploads/cat.jpg", Version: formVersion, Status: 204},
		{Operation: "DeleteObject", Key: "key", Status: 403, Error: "SignatureDoesNotMatch"},
		{
			Operation: "DeleteObjects", AccessKey: writerID, Key: "key", Version: marker, Status: 200,
			Effect: "marker_added",
		},
		{
			Operation: "PutObject", AccessKey: owner, Key: "copy", CopySource: longSource, Status: 404,
			Error: "NoSuchVersion",
		},
		{Operation: "DeleteObjects", AccessKey: writerID, Status: 501, Error: "NotImplemented"},
		{Operation: "DeleteObjects", AccessKey: writerID, Status: 200, Error: "InvalidArgument", KeyCount: 2},
		{
			Operation: "DeleteObject", AccessKey: writerID, Key: "uploads/cat.jpg", Version: formVersion, Status: 204,
			Effect: "version_destroyed",
		},
		{
			Operation: "DeleteObject", AccessKey: writerID, Key: "key", Version: marker, Status: 204,
			Effect: "marker_removed",
		},
		{
			Operation: "PutObjectAcl", AccessKey: owner, Key: unusualKey, Version: version, Status: 200,
			ACL: "public-read",
		},
	}, c.parseRequestLog(text))
	require.NotContains(t, text, "X-Amz-Signature")

	path := filepath.Join(t.TempDir(), "requests.log")
	c.cluster.SetArguments("gateway-1", "--log-reads", "--request-log", path)
	c.cluster.Start("gateway-1")
	c.waitForReadiness(c.endpoint)
	c.send("GET", escapeKey(unusualKey), "").expectBody("hello")
	c.cluster.Terminate("gateway-1")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, []logLine{
		{Operation: "GetObject", AccessKey: owner, Key: unusualKey, Version: version, Status: 200},
	}, c.parseRequestLog(string(data)))
}
