package restore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/recoverylog"
	"photostore/test/harness"
)

func (c *recoverableCluster) countMemberLogLines(message string) (count int) {
	for _, name := range c.ListNames(harness.RoleMeta) {
		count += strings.Count(c.ReadLog(name), message)
	}
	return count
}

func (c *recoverableCluster) waitForMemberLogLines(message string, minCount int) {
	harness.WaitUntil(c.t, func() error {
		if count := c.countMemberLogLines(message); count < minCount {
			return fmt.Errorf("the members have logged %q %d times, expected %d", message, count, minCount)
		}
		return nil
	})
}

// waitForOtherCheckpoint returns the checkpoint of the newest segment once it differs from formerID. The members' logs
// would lack a checkpoint that a leader commits just before it is killed.
func (c *recoverableCluster) waitForOtherCheckpoint(formerID recoverylog.CheckpointID) (id recoverylog.CheckpointID) {
	findSegment := c.newSegmentFinder()
	harness.WaitUntil(c.t, func() error {
		if header := findSegment().Header; header != nil {
			id = header.Checkpoint.ID
		}
		if id == 0 || id == formerID {
			return fmt.Errorf("the newest segment names checkpoint %d, expected another one", id)
		}
		return nil
	})
	return id
}

func TestUploadOfACheckpointContinuesThroughAnElection(t *testing.T) {
	const startMessage = "uploading a checkpoint"
	c := startRecoverableCluster(t, harness.Options{DataNodeCount: 3})
	c.makeChanges("photo")
	formerID := c.waitForOtherCheckpoint(0)
	startCount := c.countMemberLogLines(startMessage)
	ownCounts := map[string]int{}
	for _, name := range c.ListNames(harness.RoleMeta) {
		ownCounts[name] = strings.Count(c.ReadLog(name), startMessage)
	}
	var detaches []func()
	for _, name := range c.ListNames(harness.RoleData) {
		detaches = append(detaches, c.TamperWithSyncs(name, "delay_enter=1s"))
	}
	c.Run("data-key", "rotate", "--now")
	c.waitForMemberLogLines(startMessage, startCount+1)
	for _, member := range c.GetStatus().MetaNodes {
		// The loss of the uploading member does start another upload.
		if member.Role == "leader" && strings.Count(c.ReadLog(member.Name), startMessage) == ownCounts[member.Name] {
			c.Kill(member.Name)
		}
	}
	for _, detach := range detaches {
		detach()
	}
	c.waitForOtherCheckpoint(formerID)
	require.Equal(t, startCount+1, c.countMemberLogLines(startMessage))
	c.StartAll()
	c.WaitUntilRecoverable()
	c.Run("restore", "--dry-run")
}
