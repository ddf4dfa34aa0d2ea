package logdir

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

// A data node certifies an erasure only if CheckNoForeignFiles returns nil.
func TestKnownBugErasureCheckMissesTheLogDirectoryOfADepartedDisk(t *testing.T) {
	h := &host{T: t, root: t.TempDir()}
	h.requireMove("ssd", "disk", "ssd")
	h.start(2, "departed-disk", "other")
	require.NoError(t, os.RemoveAll(h.getPath("departed-disk")))
	_, withoutFormerDirectory := h.start(3, "new-disk", "other")
	require.Error(t, withoutFormerDirectory.CheckNoForeignFiles())

	var violation error
	if h.requireKept("other", "ssd", "belongs to disk 0000000000000002").CheckNoForeignFiles() == nil {
		violation = errors.New("a node that keeps its former log directory ignores the foreign files in --log-dir")
	}
	knownbug.ExpectFailure(t, violation)
}
