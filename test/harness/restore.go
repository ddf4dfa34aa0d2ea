package harness

import (
	"errors"
	"fmt"

	"photostore/internal/cluster/statusapi"
)

// WaitUntilRecoverable returns once `photostore restore` would rebuild the exact index.
func (c *Cluster) WaitUntilRecoverable() {
	c.t.Helper()
	c.WaitForStatus(func(status *statusapi.Status) error {
		if !status.IsRecoverable {
			return errors.New("the cluster is not recoverable")
		}
		return nil
	})
}

// WaitForLogNodes returns once the recovery log has moved to count log nodes.
func (c *Cluster) WaitForLogNodes(count int) {
	c.t.Helper()
	c.WaitForStatus(func(status *statusapi.Status) error {
		if nodes := status.LogNodes; nodes == nil || len(nodes.Nodes) != count || nodes.IsChanging {
			return fmt.Errorf("the log nodes are %v, expected %d", nodes, count)
		}
		return nil
	})
}

// WipeMetadata kills every metadata node, and starts it again on an empty directory.
func (c *Cluster) WipeMetadata() {
	c.t.Helper()
	names := c.ListNames(RoleMeta)
	c.Kill(names...)
	for _, name := range names {
		c.Wipe(name)
	}
	c.Start(names...)
}
