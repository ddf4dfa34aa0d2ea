package harness

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// CheckUnregisteredDiskIsHolder returns an error unless check-erased reports a disk that the index lacks.
func (c *Cluster) CheckUnregisteredDiskIsHolder() error {
	var holders []string
	before := time.Now()
	WaitUntil(c.t, func() error {
		holders = c.ListErasureHolders(before)
		for _, holder := range holders {
			if holder == "grace_period:" || strings.HasPrefix(holder, "data_node:") {
				return fmt.Errorf("the holders are %q", holders)
			}
		}
		return nil
	})
	if !slices.Contains(holders, "replaced_disk:unregistered") {
		return fmt.Errorf("the holders %q lack the unregistered disk", holders)
	}
	return nil
}

// AddAndForgetNode leaves the next node ID in the placement map as a forgotten one.
func (c *Cluster) AddAndForgetNode() {
	name := c.AddNodes(RoleData, 1)[0]
	c.WaitUntilSettled()
	c.Run("node", "retire", name, "--wait")
	c.Kill(name)
	WaitUntil(c.t, func() error {
		if result := c.TryRun("node", "forget", name); result.ExitCode != 0 {
			return fmt.Errorf("%s is not down yet: %+v", name, result)
		}
		return nil
	})
}
