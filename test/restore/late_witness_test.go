package restore

import (
	"errors"
	"strings"
	"testing"

	"photostore/test/harness"
)

func TestWitnessOfALostBranchFencesTheRestoredGroup(t *testing.T) {
	c, informed, _ := startForkedCluster(t)
	c.replaceCheckpoint()
	c.replaceCheckpoint()
	c.WipeMetadata()
	c.Run("restore", "--give-up-silent-nodes")
	c.Start(informed...)
	harness.WaitUntil(t, func() error {
		if !strings.Contains(c.ReadLog("meta-1"), "its log has forked") {
			return errors.New("the restored group is not fenced")
		}
		return nil
	})
}
