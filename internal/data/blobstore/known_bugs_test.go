package blobstore

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/test/knownbug"
)

// TestOverwritesOfSmallBlobsOnAHardDiskWithoutHoles passes at a quarter of this rate.
func TestKnownBugOverwritesOutrunTheReclamationOfAHardDisk(t *testing.T) {
	t.Parallel()
	var violation error
	synctest.Test(t, func(t *testing.T) { violation = checkOverwriteCost(t, Options{FS: vfs.NewMem()}, 80, 0) })
	knownbug.ExpectFailure(t, violation)
}
