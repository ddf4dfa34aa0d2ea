package s3api

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"photostore/internal/ops/migration"
	"photostore/test/harness"
)

// prepareMigration returns the commands of the steps "Copy" and "Switch" in docs/migration.md.
func (w *workspace) prepareMigration(sourceBucket string) (copyCommands, switchCommands string) {
	const remote = "[%s]\ntype = s3\nenv_auth = true\nendpoint = %s\n"
	configPath := filepath.Join(w.directory, "rclone.conf")
	require.NoError(w.t, os.WriteFile(configPath,
		fmt.Appendf(nil, remote+remote, "old", w.endpoint, "new", w.endpoint), 0o600))
	require.NoError(w.t, os.Symlink(harness.GetBinary(w.t), filepath.Join(w.directory, "photostore")))
	w.variables = append(w.variables, "SOURCE=old:"+sourceBucket, "TARGET=new:"+w.bucket,
		"RCLONE_CONFIG="+configPath, "PATH="+w.directory+":"+os.Getenv("PATH"))
	blocks := readShellBlocks(w.t, "migration.md", "")
	require.Len(w.t, blocks, 4)
	return blocks[1] + blocks[2], blocks[3]
}

func (c client) TestMigrationCopiesWhatRcloneOverlooks(*testing.T) {
	w, source := c.newWorkspace(), c.withNewBucket()
	copyCommands, switchCommands := w.prepareMigration(source.bucket)
	putMultipartObject := func(content string) {
		id := source.createUpload("multipart")
		source.completeUpload("multipart", id, source.uploadPart("multipart", id, 1, content)).expectStatus(200)
	}
	const composedKey, decomposedKey = "Kes%C3%A4/1.jpg", "Kesa%CC%88/1.jpg"
	putMultipartObject("first")
	source.send("PUT", composedKey, "composed").expectStatus(200)
	source.send("PUT", decomposedKey, "decomposed").expectStatus(200)
	source.send("PUT", "described", "hello", "X-Amz-Meta-Camera: first").expectStatus(200)
	w.runProgram("bash", "-ec", copyCommands)

	putMultipartObject("later")
	source.send("PUT", "described", "hello", "X-Amz-Meta-Camera: later").expectStatus(200)
	w.runProgram("bash", "-ec", switchCommands)
	w.send("GET", "multipart", "").expectBody("later")
	w.send("GET", composedKey, "").expectBody("composed")
	w.send("GET", decomposedKey, "").expectBody("decomposed")
	w.send("GET", "described", "").expectHeader("X-Amz-Meta-Camera", "later")
}

func (c client) TestReturnFromAMigrationKeepsTheOriginals(*testing.T) {
	w, source := c.newWorkspace(), c.withNewBucket()
	_, switchCommands := w.prepareMigration(source.bucket)
	source.send("PUT", "photo", "hello", "X-Amz-Tagging: a=1").expectStatus(200)
	w.runProgram("bash", "-ec", switchCommands)
	w.send("PUT", "later", "later").expectStatus(200)

	w.variables = append(w.variables, "SOURCE=new:"+w.bucket, "TARGET=old:"+source.bucket)
	w.runProgram("bash", "-ec", switchCommands)
	source.send("GET", "photo", "").expectHeader("x-amz-tagging-count", "1")
	source.send("GET", "later", "").expectBody("later")
}

func (c client) TestMigrationNamesWhatRcloneCannotCopy(t *testing.T) {
	w, source := c.newWorkspace(), c.withNewBucket()
	_, switchCommands := w.prepareMigration(source.bucket)
	source.send("PUT", "photo", "hello", "X-Amz-Meta-Tier: premium").expectStatus(200)
	result := harness.RunCommand(t, w.newCommand("bash", "-c", switchCommands))
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, `"photo": x-amz-meta-tier is "" at the target, expected "premium"`)

	w.variables = append(w.variables, "SOURCE=old:missing-bucket")
	require.Equal(t, 2, harness.RunCommand(t, w.newCommand("bash", "-c", switchCommands)).ExitCode)
}

func (c client) TestMigrationNamesADroppedChecksumField(t *testing.T) {
	w, source := c.newWorkspace(), c.withNewBucket()
	copyCommands, _ := w.prepareMigration(source.bucket)
	source.send("PUT", "photo", "hello", "X-Amz-Meta-Md5chksum: XUFAKrxLKna5cZ2REBfFkg==").expectStatus(200)
	result := harness.RunCommand(t, w.newCommand("bash", "-c", copyCommands))
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, `"photo": x-amz-meta-md5chksum is "" at the target`)
}

func (c client) TestMigrationLeavesNoPrivateObjectPublic(*testing.T) {
	w, source := c.newWorkspace(), c.withNewBucket()
	_, switchCommands := w.prepareMigration(source.bucket)
	source.send("PUT", "photo", "hello", "X-Amz-Acl: public-read").expectStatus(200)
	w.runProgram("bash", "-ec", "export RCLONE_S3_ACL=public-read\n"+switchCommands)
	time.Sleep(time.Second) // The check remembers only objects from an earlier second.
	w.runProgram("bash", "-ec", switchCommands)
	require.Contains(w.t, w.send("GET", "photo?acl", "").body, "AllUsers")

	w.send("PUT", "photo?acl", "", "X-Amz-Acl: private").expectStatus(200)
	w.variables = append(w.variables, "SOURCE=new:"+w.bucket, "TARGET=old:"+source.bucket)
	w.runProgram("bash", "-ec", switchCommands)
	require.NotContains(w.t, source.send("GET", "photo?acl", "").expectStatus(200).body, "AllUsers")
}

func (c client) TestWayBackKeepsTheACLOfAnObjectThatAPolicyPublishes(*testing.T) {
	w, source := c.newWorkspace(), c.withNewBucket()
	_, switchCommands := w.prepareMigration(source.bucket)
	source.send("PUT", "photo", "hello", "X-Amz-Acl: public-read").expectStatus(200)
	w.runProgram("bash", "-ec", switchCommands)
	w.send("PUT", "?policy", `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", `+
		`"Action": "s3:GetObject", "Resource": "arn:aws:s3:::`+w.bucket+`/*"}]}`).expectStatus(204)

	w.variables = append(w.variables, "SOURCE=new:"+w.bucket, "TARGET=old:"+source.bucket)
	w.runProgram("bash", "-ec", switchCommands)
	require.Contains(w.t, source.send("GET", "photo?acl", "").expectStatus(200).body, "AllUsers")
}

func TestMigrationFromMinIONeedsItsUnlistedKeys(t *testing.T) {
	harness.SkipWithoutPrograms(t)
	t.Parallel()
	const keyID, secret = "testuser", "testsecret"
	address := fmt.Sprint("127.0.0.1:", harness.ReservePorts(t))
	server := harness.NewCommand(t, []string{
		"MINIO_ROOT_USER=" + keyID, "MINIO_ROOT_PASSWORD=" + secret,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
	}, "minio", "server", "--address", address, "--certs-dir", t.TempDir(), t.TempDir())
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	store := s3.New(s3.Options{
		BaseEndpoint: new("http://" + address), UsePathStyle: true, Region: "us-east-1",
		Credentials: credentials.NewStaticCredentialsProvider(keyID, secret, ""),
	})
	harness.WaitUntil(t, func() error {
		_, err := store.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("photos")})
		return err
	})
	for _, key := range []string{"old/photo", "old/photo/thumbnail", "new/photo"} {
		_, err := store.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("photos"), Key: &key})
		require.NoError(t, err)
	}
	openRemote := func(prefix string) *migration.Remote {
		remote, err := migration.OpenRemote(t.Context(), migration.RcloneConfig{"minio": {
			"type": "s3", "endpoint": "http://" + address, "access_key_id": keyID, "secret_access_key": secret,
		}}, "minio:photos/"+prefix)
		require.NoError(t, err)
		return remote
	}
	options := migration.Options{
		Source: openRemote("old"), Target: openRemote("new"), Directory: t.TempDir(), Concurrency: 1,
		OnDifference: func(string, string) {}, OnProgress: func(migration.Report) {},
	}
	report, err := migration.Check(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, migration.Report{EqualCount: 1, MayOmitKeys: true}, report)

	options.UnlistedKeys = map[string]bool{"photo/thumbnail": true}
	report, err = migration.Check(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, migration.Report{EqualCount: 1, DifferentCount: 1}, report)

	// A database's export can indent its lines. Such a line matches nothing, and must not hide the missing key.
	options.UnlistedKeys = map[string]bool{" photo/thumbnail": true}
	_, err = migration.Check(t.Context(), options)
	require.ErrorContains(t, err, `the unlisted key " photo/thumbnail"`)
}
