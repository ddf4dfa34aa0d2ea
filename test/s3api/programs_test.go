package s3api

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// workspace runs client programs in a directory whose subdirectory "photos" holds the photos.
type workspace struct {
	client
	directory string
	photos    map[string]string
	// variables are added to the environment of every program.
	variables []string
}

func (c client) newWorkspace() workspace {
	harness.SkipWithoutPrograms(c.t)
	w := workspace{client: c, directory: c.t.TempDir(), photos: generatePhotos(c.t)}
	require.NoError(c.t, os.Mkdir(filepath.Join(w.directory, "photos"), 0o700))
	for name, content := range w.photos {
		path := filepath.Join(w.directory, "photos", name)
		require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
		// As at Amazon S3, a sync repeats the upload of a file that was written within the second of that upload.
		require.NoError(c.t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute)))
	}
	return w
}

// newCommand gives a program the endpoint, the key and the certificate, and no other setting.
func (w workspace) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(w.t.Context(), program, arguments...)
	command.Dir = w.directory
	command.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + w.directory, "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=" + w.credentials.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + w.credentials.SecretAccessKey,
		"AWS_DEFAULT_REGION=us-east-1", "AWS_ENDPOINT_URL=" + w.endpoint,
		"RCLONE_S3_PROVIDER=Other", "RCLONE_S3_ENV_AUTH=true", "RCLONE_S3_ENDPOINT=" + w.endpoint,
		"CURL_CA_BUNDLE=" + w.certificatePath, "REQUESTS_CA_BUNDLE=" +
			w.certificatePath, "SSL_CERT_FILE=" + w.certificatePath,
	}
	command.Env = append(command.Env, w.variables...)
	return command
}

func (w workspace) runProgram(program string, arguments ...string) string {
	w.t.Helper()
	return harness.RequireSuccess(w.t, w.newCommand(program, arguments...))
}

func (w workspace) requirePhotosIn(subdirectory string) {
	for name, content := range w.photos {
		file, err := os.Open(filepath.Join(w.directory, subdirectory, name))
		require.NoError(w.t, err)
		requireContent(w.t, content, file)
	}
}

func (c client) TestAWSCLI(t *testing.T) {
	w := c.newWorkspace()
	bucket := "s3://" + w.bucket
	w.runProgram("aws", "s3", "sync", "photos", bucket+"/first")
	require.Empty(t, w.runProgram("aws", "s3", "sync", "photos", bucket+"/first"),
		"a second sync has nothing to upload")
	w.runProgram("aws", "s3", "mv", "--recursive", bucket+"/first", bucket+"/second")
	w.runProgram("aws", "s3", "sync", bucket+"/second", "downloads")
	w.requirePhotosIn("downloads")
	address := strings.TrimSpace(w.runProgram("aws", "s3", "presign", bucket+"/second/"+smallPhoto))
	w.sendToURL("GET", address, "").expectBody(w.photos[smallPhoto]).expectHeader("Content-Type", "image/jpeg")
	w.runProgram("aws", "s3", "rb", "--force", bucket)
	w.send("HEAD", "", "").expectStatus(404)
}

func (c client) TestBoto3(t *testing.T) {
	w := c.newWorkspace()
	script, err := filepath.Abs("testdata/boto3_client.py")
	require.NoError(t, err)
	var presigned struct {
		PutURL string            `json:"put_url"`
		GetURL string            `json:"get_url"`
		Form   map[string]string `json:"form"`
	}
	require.NoError(t, json.Unmarshal([]byte(w.runProgram("python3", script, w.bucket)), &presigned))
	w.requirePhotosIn("downloads")
	w.send("GET", "", "").expectStatus(200).expectTexts("Contents/Key")

	photo := w.photos[smallPhoto]
	w.sendToURL("PUT", presigned.PutURL, photo, "Content-Type: image/jpeg").expectStatus(200)
	w.sendToURL("GET", presigned.GetURL, "").expectBody(photo).
		expectHeader("Content-Disposition", `attachment; filename="a b.jpg"`)
	w.postForm(presigned.Form, nil, photo).expectStatus(204)
	w.send("GET", "uploads/cat.jpg", "").expectBody(photo)
}

func (c client) TestRclone(_ *testing.T) {
	w := c.newWorkspace()
	bucket := ":s3:" + w.bucket
	w.runProgram("rclone", "sync", "photos", bucket+"/first")
	w.runProgram("rclone", "check", "photos", bucket+"/first")
	w.runProgram("rclone", "move", bucket+"/first", bucket+"/second")
	w.runProgram("rclone", "touch", bucket+"/second/"+smallPhoto)
	w.runProgram("rclone", "copy", bucket+"/second", "downloads")
	w.requirePhotosIn("downloads")
	w.runProgram("rclone", "purge", bucket)
	w.send("HEAD", "", "").expectStatus(404)
}

func (c client) TestCurl(t *testing.T) {
	w := c.newWorkspace()
	runCurl := func(arguments ...string) string {
		return w.runProgram("curl",
			append(arguments, "--silent", "--show-error", "--fail-with-body", "--aws-sigv4", "aws:amz:us-east-1:s3",
				"--user", w.credentials.AccessKeyID+":"+w.credentials.SecretAccessKey)...)
	}
	address := w.endpoint + "/" + w.bucket + "/photo.jpg"
	for name, content := range w.photos {
		runCurl("--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--upload-file", "photos/"+name, address)
		require.True(t, content == runCurl(address), name)
	}
	runCurl("--request", "PUT", "--data-binary", "@photos/"+smallPhoto, address)
	w.send("GET", "photo.jpg", "").expectBody(w.photos[smallPhoto])
	require.Contains(t, runCurl(w.endpoint+"/"+w.bucket+"?list-type=2"), "<Key>photo.jpg</Key>")
	runCurl("--request", "DELETE", address)
	w.send("HEAD", "photo.jpg", "").expectStatus(404)
}

// The page comes from another origin, uploads a photo, displays it, and posts what it saw to /result.
func (c client) TestChromiumUploadsAndDisplaysPhoto(t *testing.T) {
	w := c.newWorkspace()
	settings := map[string]string{
		"putURL": w.presignURL("PUT", "photo.jpg", "Content-Type: image/jpeg"),
		"getURL": w.withOtherGateway().presignURL("GET", "photo.jpg"),
	}
	results := make(chan string, 1)
	routes := http.NewServeMux()
	routes.HandleFunc("/{$}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFile(writer, request, "testdata/upload.html")
	})
	routes.HandleFunc("/photo.jpg", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, w.photos[smallPhoto])
	})
	routes.HandleFunc("/settings", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(settings)
	})
	routes.HandleFunc("/result", func(_ http.ResponseWriter, request *http.Request) {
		results <- request.FormValue("text")
	})
	site := httptest.NewServer(routes)
	defer site.Close()
	w.allowOrigin(site.URL)

	browser := w.newCommand("chromium", append(harness.ListChromiumArguments(w.directory),
		"--ignore-certificate-errors", "--remote-debugging-port=0", site.URL)...)
	// Wait also waits for the child processes, because they inherit this pipe.
	var diagnostics strings.Builder
	browser.Stderr, browser.SysProcAttr = &diagnostics, &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, browser.Start())
	result := "no result within the timeout"
	select {
	case result = <-results:
	case <-time.After(time.Minute):
	}
	require.NoError(t, syscall.Kill(-browser.Process.Pid, syscall.SIGKILL))
	_ = browser.Wait()

	etag := w.send("GET", "photo.jpg", "").expectBody(w.photos[smallPhoto]).header.Get("ETag")
	require.Equal(t, fmt.Sprintf("%s %dx%d", etag, photoWidth, photoHeight), result, "%s", &diagnostics)
}
