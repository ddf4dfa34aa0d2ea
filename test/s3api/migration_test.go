package s3api

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
