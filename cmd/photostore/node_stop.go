package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

type nodeCheckStopCommand struct {
	adminFlags
	nodeSelection
	Wait bool `help:"Return only when the nodes may be stopped."`
}

func (*nodeCheckStopCommand) Help() string {
	return "The exit status is 0 if all their partitions have N verified copies, each keeps one without " +
		"them, and writes can continue. Run it before each host or rack of a rolling restart."
}

func (c *nodeCheckStopCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	placementMap, err := client.RefreshMap(ctx)
	if err != nil {
		return err
	}
	ids, names, err := c.resolveNodes(placementMap)
	if err != nil {
		return err
	}
	var assessment *statusapi.StopAssessment
	requestAssessment := func() (latest *statusapi.StopAssessment, err error) {
		assessment, err = metaclient.CallLeader(ctx, client, wire.MethodAssessStop, &ids)
		return assessment, err
	}
	if c.Wait {
		err = waitWithProgress(ctx, requestAssessment, func(latest *statusapi.StopAssessment) (string, bool, error) {
			return "not yet: " + latest.Reason, latest.IsSafe, nil
		})
	} else {
		_, err = requestAssessment()
	}
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(assessment)
	} else if assessment.IsSafe {
		fmt.Printf("%s: may be stopped now. Every object keeps at least %d of %d copies. Repair starts after %s.\n",
			strings.Join(names, ", "), assessment.RemainingCopies, placementMap.GetReplicaCount(),
			time.Duration(assessment.RepairDelaySeconds*float64(time.Second)))
	}
	if !assessment.IsSafe {
		return fmt.Errorf("do not stop %s: %s", strings.Join(names, ", "), assessment.Reason)
	}
	return err
}
