package main

import (
	"context"
	"fmt"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

type nodeMaintenanceCommand struct {
	adminFlags
	nodeSelection
	For time.Duration `xor:"end" required:"" placeholder:"DURATION" help:"End the maintenance after this time, at most 168h."`
	End bool          `xor:"end" required:"" help:"End the maintenance now."`
}

func (*nodeMaintenanceCommand) Help() string {
	return "Until the end, the nodes are not repaired while they are down. Other nodes keep the repair delay. " +
		"A failed disk, and a partition that is left with one copy, are repaired at once."
}

func (c *nodeMaintenanceCommand) Run(ctx context.Context) error {
	flags := nodeChangeFlags{adminFlags: c.adminFlags}
	return flags.changeNodes(ctx, nodeChange{
		selection: c.nodeSelection,
		buildChange: func(ids []model.NodeID) ring.Change {
			return ring.Change{Maintenance: &ring.Maintenance{Nodes: ids, Duration: c.For}}
		},
		prepare: func(_ context.Context, client *metaclient.Client, _ []model.NodeID) error {
			if format := client.GetState().Format; format < model.Format5 {
				return fmt.Errorf("the cluster has format %d, and a maintenance needs %d: finish the upgrade first",
					format, model.Format5)
			}
			return nil
		},
		message: selectText(c.For == 0, "not in maintenance", fmt.Sprint("in maintenance for ", c.For)),
	})
}
