package main

import (
	"context"
	"fmt"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

type replicasCommand struct {
	nodeChangeFlags
	Count int  `arg:"" help:"Copies of each object, from 1 to 8."`
	Wait  bool `help:"Show progress, and return when every object has that many copies."`
	Force bool `help:"Raise the count although the hosts or the free space do not suffice."`
}

func (*replicasCommand) Help() string {
	return "A higher count takes effect when every object has the new copies. A lower count takes effect at once, " +
		"and the surplus copies are deleted once the remaining ones have been read and verified. " +
		"Another count may be set at any time."
}

func (c *replicasCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	placementMap, err := client.RefreshMap(ctx)
	if err != nil {
		return err
	}
	requiredFormat := model.Format5
	if c.Count < placementMap.GetReplicaCount() {
		requiredFormat = model.Format6 // An earlier format deletes copies without reading those that stay.
	}
	if format := client.GetState().Format; format < requiredFormat {
		return fmt.Errorf("the cluster has format %d, and this change of the replica count needs %d: "+
			"finish the upgrade first", format, requiredFormat)
	}
	change := &ring.Change{SetReplicaCount: &c.Count}
	if c.DryRun {
		return c.previewChange(ctx, client, change)
	}
	preview, err := metaclient.CallLeader(ctx, client, wire.MethodPreviewChange, change)
	if err != nil {
		return err
	}
	if preview.Shortage != "" && !c.Force {
		return fmt.Errorf("the replica count is unchanged: %s; remove the cause, or give --force", preview.Shortage)
	}
	if _, err := client.Commit(ctx, indexcmd.Command{MapChange: change}); err != nil {
		return err
	}
	getStatus := func() (*statusapi.Status, error) { return requestStatus(ctx, client) }
	if c.Wait {
		if err := waitWithProgress(ctx, getStatus, c.describeProgress); err != nil {
			return err
		}
	}
	status, err := getStatus()
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(status)
	}
	fmt.Println("Replicas:", formatReplicas(status))
	return nil
}

func (c *replicasCommand) describeProgress(status *statusapi.Status) (progress string, isDone bool, err error) {
	target := status.ReplicaCount
	if status.ReplicaChange != nil {
		target = status.ReplicaChange.TargetCount
	}
	if target != c.Count {
		return "", false, fmt.Errorf("the replica count has since been set to %d", target)
	}
	progress = fmt.Sprintf("%s; cluster: %s%s", formatReplicas(status), formatMovement(status), formatBlockers(status))
	return progress, status.ReplicaChange == nil, nil
}

func formatReplicas(status *statusapi.Status) string {
	switch change := status.ReplicaChange; {
	case change == nil:
		return fmt.Sprint(status.ReplicaCount)
	case change.TargetCount == status.ReplicaCount:
		return fmt.Sprintf("%d; %d of %d partitions still have more",
			status.ReplicaCount, change.RemainingPartitions, status.Partitions.Total)
	case change.RemainingPartitions == 0:
		return fmt.Sprintf("%d, rising to %d once the recovery log has that count",
			status.ReplicaCount, change.TargetCount)
	default:
		return fmt.Sprintf("%d, rising to %d; %d of %d partitions still have fewer verified copies",
			status.ReplicaCount, change.TargetCount, change.RemainingPartitions, status.Partitions.Total)
	}
}
