package logdir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A data node certifies an erasure only if CheckNoForeignFiles returns nil.
func TestFilesOfADepartedDiskPreventTheCertificateOfErasure(t *testing.T) {
	h := &host{T: t, root: t.TempDir()}
	h.requireMove("ssd", "disk", "ssd")
	h.start(2, "departed-disk", "other")
	require.NoError(t, os.RemoveAll(h.getPath("departed-disk")))
	_, withoutFormerDirectory := h.start(3, "new-disk", "other")
	require.Error(t, withoutFormerDirectory.CheckNoForeignFiles())

	withFormerDirectory := h.requireKept("other", "ssd", "belongs to disk 0000000000000002")
	require.ErrorContains(t, withFormerDirectory.CheckNoForeignFiles(), "the uploads of another disk may remain")
}
