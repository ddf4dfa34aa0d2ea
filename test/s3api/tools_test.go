package s3api

import (
	"encoding/json"
	"mime"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// findClientDirectory returns a path below the directory that .ci/install-clients filled.
func findClientDirectory(t testing.TB, relativePath string) string {
	program, err := exec.LookPath("tofu")
	require.NoError(t, err)
	return filepath.Join(filepath.Dir(program), "..", relativePath)
}

func (w workspace) copyTestdata(name string) {
	data, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(w.t, err)
	require.NoError(w.t, os.WriteFile(filepath.Join(w.directory, name), data, 0o600))
}

func (c client) TestJavaScriptSDKs(t *testing.T) {
	w := c.newWorkspace()
	w.variables = []string{
		"NODE_PATH=" + findClientDirectory(t, "lib/node_modules"), "NODE_EXTRA_CA_CERTS=" + w.certificatePath,
	}
	w.copyTestdata("javascript_client.js")
	w.send("PUT", "source", "hello", "X-Amz-Meta-City: Zürich",
		`Content-Disposition: inline; filename="Zürich.jpg"`).expectStatus(200)
	var uploadURLs []string
	require.NoError(t, json.Unmarshal([]byte(w.runProgram("node", "javascript_client.js", w.bucket)), &uploadURLs))
	for _, key := range []string{"copy-2", "copy-3", "put-3"} {
		city, err := new(mime.WordDecoder).DecodeHeader(w.send("HEAD", key, "").header.Get("X-Amz-Meta-City"))
		require.NoError(t, err)
		require.Equal(t, "Zürich", city, key)
	}
	for _, address := range uploadURLs {
		for _, headers := range [][]string{nil, {"Content-Type: image/png"}} {
			w.sendToURL("PUT", address, "hello", headers...).expectStatus(200)
			w.send("GET", "presigned", "").expectHeader("Content-Type", "image/png").
				expectHeader("Cache-Control", "private").
				expectHeader("x-amz-meta-camera", "x")
		}
	}
	w.sendToURL("PUT", uploadURLs[0], "hello", "Content-Type: text/html").expectError(403, "SignatureDoesNotMatch")
}

func (c client) TestMinIOClient(t *testing.T) {
	w, target := c.newWorkspace(), c.withNewBucket()
	alias, err := url.Parse(w.endpoint)
	require.NoError(t, err)
	alias.User = url.UserPassword(w.credentials.AccessKeyID, w.credentials.SecretAccessKey)
	w.variables = []string{"MC_HOST_store=" + alias.String()}
	w.send("PUT", "public/a", "hello", "X-Amz-Meta-Camera: x", "Content-Type: image/png").expectStatus(200)
	w.putKeys("private/a")
	w.runProgram("mc", "mirror", "--preserve", "store/"+w.bucket, "store/"+target.bucket)
	target.send("GET", "public/a", "").expectBody("hello").
		expectHeader("x-amz-meta-camera", "x").expectHeader("Content-Type", "image/png")

	w.runProgram("mc", "anonymous", "set", "download", "store/"+w.bucket+"/public/")
	anonymous := w.withoutCredentials()
	anonymous.send("GET", "public/a", "").expectBody("hello")
	anonymous.send("GET", "?list-type=2&prefix=public/", "").expectTexts("Contents/Key", "public/a")
	for _, path := range []string{"private/a", "private/missing", "", "?prefix=p", "?versions&prefix=public/"} {
		anonymous.send("GET", path, "").expectError(403, "AccessDenied")
	}
	w.runProgram("mc", "anonymous", "set", "none", "store/"+w.bucket+"/public/")
	anonymous.send("GET", "public/a", "").expectError(403, "AccessDenied")
}

// The provider polls a lifecycle configuration for about a minute, so this test runs once and not in TestAPI.
func TestOpenTofu(t *testing.T) {
	harness.SkipWithoutPrograms(t)
	t.Parallel()
	e := startEnvironment(t, 0)
	e.cluster.Run("notify", "add", "unused", "--webhook", "http://"+e.cluster.GetNode("gateway-1").Address)
	w := e.newClient(t, "http").newWorkspace()
	w.bucket += "-tofu"
	w.variables = []string{"TF_VAR_bucket=" + w.bucket, "TF_CLI_ARGS=-no-color", "CHECKPOINT_DISABLE=1"}
	w.copyTestdata("bucket.tf")
	w.runProgram("tofu", "init", "-plugin-dir", findClientDirectory(t, "tofu/plugins"))
	w.runProgram("tofu", "apply", "-auto-approve")
	w.runProgram("tofu", "plan", "-detailed-exitcode") // The status is 2 if a setting reads back differently.

	w.send("GET", "?tagging", "").expectTexts("TagSet/Tag/Value", "web")
	w.withoutCredentials().send("GET", "public/hello.txt", "").expectBody("hello")
	w.send("PUT", "key", "hello", publicACLHeader).expectError(400, "AccessControlListNotSupported")
	w.send("PUT", "denied", "hello").expectDenial()
	require.Contains(t, w.send("PUT", "tmp/key", "hello").header.Get("x-amz-expiration"), `rule-id="temporary"`)
	w.runProgram("tofu", "destroy", "-auto-approve")
	w.send("HEAD", "", "").expectStatus(404)
}

// TestMigrationWithRclone runs the commands of docs/migration.md, and checks its table.
func (c client) TestMigrationWithRclone(t *testing.T) {
	w, source := c.newWorkspace(), c.withNewBucket()
	copyCommands, switchCommands := w.prepareMigration(source.bucket)
	headers := []string{
		"Content-Type: image/png", "Cache-Control: max-age=60", "Content-Disposition: inline", "Content-Language: fi",
		"Content-Encoding: identity", "X-Amz-Meta-Camera: x",
	}
	source.enableVersioning()
	source.send("PUT", "lake%20view%2B.jpg", "older").expectStatus(200)
	source.send("PUT", "lake%20view%2B.jpg",
		"hello", append(headers, "X-Amz-Tagging: a=1", publicACLHeader, "Expires: 0")...).expectStatus(200)
	id := source.createUpload("multipart")
	source.completeUpload("multipart", id, source.uploadPart("multipart", id, 1, "hello")).expectStatus(200)
	source.putKeys("a//b", "deleted")
	source.send("PUT", "directory/", "").expectStatus(200)

	w.runProgram("bash", "-ec", copyCommands)
	source.send("DELETE", "deleted", "").expectStatus(204)
	source.putKeys("late")
	w.runProgram("bash", "-ec", switchCommands)

	w.send("GET", "?versions", "").expectTexts("Version/Key", "a//b", "lake view+.jpg", "late", "multipart")
	copied := w.send("GET", "lake%20view%2B.jpg", "").expectBody("hello").expectHeader("ETag", helloETag)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		copied.expectHeader(name, value)
	}
	copied.expectHeader("x-amz-tagging-count", "").expectHeader("Expires", "")
	require.NotEmpty(t, copied.header.Get("x-amz-meta-mtime"))
	w.withoutCredentials().send("GET", "lake%20view%2B.jpg", "").expectStatus(403)
	w.send("GET", "multipart", "").expectBody("hello").expectHeader("ETag", helloETag)
}

func (c client) TestDeployGuideProtectsTheBucket(t *testing.T) {
	w := c.newWorkspace()
	commands := readShellBlocks(t, "deploy.md", "aws s3api put-bucket-versioning")[0]
	w.runProgram("bash", "-ec", strings.ReplaceAll(commands, "--bucket photos", "--bucket "+w.bucket))
	w.send("GET", "?versioning", "").expectTexts("Status", "Enabled")
	w.send("GET", "?lifecycle", "").expectTexts("Rule/NoncurrentVersionExpiration/NoncurrentDays", "30")
}

// readShellBlocks returns the sh code blocks of a page of docs/ that start with prefix.
func readShellBlocks(t testing.TB, page, prefix string) (blocks []string) {
	data, err := os.ReadFile(filepath.Join(harness.GetRepositoryRoot(), "docs", page))
	require.NoError(t, err)
	for _, rest := range strings.Split(string(data), "```sh\n")[1:] {
		if block, _, _ := strings.Cut(rest, "```"); strings.HasPrefix(block, prefix) {
			blocks = append(blocks, block)
		}
	}
	return blocks
}
