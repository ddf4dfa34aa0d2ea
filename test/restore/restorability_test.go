package restore

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/test/harness"
)

// These tests ask the reader of a restore whether the recovery log has every acknowledged entry. They ask after each
// fault, and do not first wait for a new checkpoint, which would hide a gap.

// checkRestorability returns an error unless the data nodes restore every entry up to acknowledgedIndex.
func (c *recoverableCluster) checkRestorability(acknowledgedIndex uint64) error {
	result := c.TryRun("restore", "--dry-run", "--json")
	if result.ExitCode != 0 {
		return fmt.Errorf("the entries up to %d cannot be restored: %s", acknowledgedIndex, result.Stderr)
	}
	var report struct {
		LogIndex uint64 `json:"log_index"`
	}
	require.NoError(c.t, json.Unmarshal([]byte(result.Stdout), &report))
	if report.LogIndex < acknowledgedIndex {
		return fmt.Errorf("a restore ends at entry %d, expected at least %d", report.LogIndex, acknowledgedIndex)
	}
	return nil
}

// commitChange returns the index of a stored entry that is no earlier than a new change.
func (c *recoverableCluster) commitChange() uint64 {
	harness.WaitUntil(c.t, func() error { return c.photos.DeleteObject(c.t.Context(), "photo") })
	return c.readStoredIndex()
}

// readStoredIndex returns the index of the last entry that the leader has named as stored in the recovery log.
func (c *recoverableCluster) readStoredIndex() uint64 {
	state, err := c.ConnectMetadata().RefreshState(c.t.Context())
	require.NoError(c.t, err)
	return uint64(state.Witness.Index)
}

// checkRestorabilityAfterFaults injects each fault into each data node in turn, and stops at the first violation.
// A fault leaves its node running. The cluster may then repair until its status says that a restore would succeed.
func (c *recoverableCluster) checkRestorabilityAfterFaults(faults ...func(name string)) error {
	for faultIndex, injectFault := range faults {
		for _, name := range c.ListNames(harness.RoleData) {
			c.commitChange()
			injectFault(name)
			c.WaitForReadiness(name)
			acknowledgedIndex := c.commitChange()
			c.WaitUntilSettled()
			c.WaitUntilRecoverable()
			if err := c.checkRestorability(acknowledgedIndex); err != nil {
				return fmt.Errorf("after fault %d of %s, the status is recoverable, but %w", faultIndex, name, err)
			}
		}
	}
	return nil
}

func TestIndexIsRestorableAfterEachCrash(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	require.NoError(t, c.checkRestorabilityAfterFaults(func(name string) {
		c.Kill(name)
		c.commitChange() // The node misses this frame.
		c.Start(name)
	}))
}

// Repair replaces the blobs that a disk has lost, but not its frames. Only a segment restores their copies.
func TestIndexIsRestorableAfterEachRollback(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 1, DataNodeCount: 3})
	oldDisks := map[string]string{}
	for _, name := range c.ListNames(harness.RoleData) {
		c.Pause(name)
		oldDisks[name] = c.SnapshotDisk(name)
		c.Resume(name)
	}
	require.NoError(t, c.checkRestorabilityAfterFaults(func(name string) {
		c.RollBackDisk(name, oldDisks[name])
		c.Start(name)
	}))
}

// A member that joins by a snapshot lacks the entries that the log nodes have missed, so it must fetch them for
// its first frame. Two data nodes take frames but no segment, which would close a gap.
func TestIndexIsRestorableAfterANewMemberHasLed(t *testing.T) {
	c := startRecoverableCluster(t, harness.Options{MetaNodeCount: 3, DataNodeCount: 3})
	follower := "meta-1"
	if c.GetStatus().Leader == follower {
		follower = "meta-2"
	}
	c.Kill("data-1", "data-2")
	c.WaitForState("data-1", "down")
	c.WaitForState("data-2", "down")
	c.Kill(follower)
	c.Wipe(follower)
	c.Start(follower)
	harness.WaitUntil(t, func() error {
		if c.GetStatus().Leader == follower {
			return nil
		}
		return fmt.Errorf("%s does not lead: %s", follower, c.TryRun("member", "transfer", follower).Stderr)
	})
	c.Start("data-1")
	require.NoError(t, c.checkRestorability(c.commitChange()))
}
