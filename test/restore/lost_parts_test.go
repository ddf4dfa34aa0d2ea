package restore

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// The two other copies are corrupt too, so the replaced disk makes the repair read them.
func TestCheckpointWithoutAValidCopyIsReplaced(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	c.WaitUntilSettled()
	countCheckpoints := func() int { return strings.Count(c.ReadLog("meta-1"), "stored a checkpoint") }
	formerCount := countCheckpoints()
	// Every checkpoint begins with the magic number of its compression.
	c.CorruptEveryCopy([]byte("S2sTwO"))
	c.Kill("data-1")
	c.Wipe("data-1")
	c.Start("data-1")
	harness.WaitUntil(t, func() error {
		if countCheckpoints() == formerCount {
			return errors.New("no checkpoint has replaced the corrupt one")
		}
		return nil
	})
	c.WaitUntilRecoverable()
	require.NoError(t, c.checkRestorability(c.commitChange()))
}
