package restore

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

func TestKilledRestoreLeavesNoDecryptedIndex(t *testing.T) {
	t.Parallel()
	c := startArchivedCluster(t, 1)
	until := markTime()
	c.bucket.PutRandomObject("photo", 100)
	c.WaitUntilArchived(c.directory)

	// SIGPIPE ends the command at the first line of its plan, while it uses the former index.
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	temporaryDirectory := t.TempDir()
	command := c.NewCommand(harness.GetBinary(t),
		"restore", c.directory, "--recovery-key", c.recoveryKey, until, "--dry-run")
	command.Stdout, command.Env = writer, append(command.Env, "TMPDIR="+temporaryDirectory)
	require.ErrorContains(t, command.Run(), "broken pipe")
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
