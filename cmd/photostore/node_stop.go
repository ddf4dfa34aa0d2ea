package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
)

type nodeCheckStopCommand struct {
	adminFlags
	nodeSelection
	Wait bool `help:"Return only when the nodes may be stopped."`
}

func (*nodeCheckStopCommand) Help() string {
	return "The exit status is 0 if all their partitions have N verified copies, each keeps one without " +
		"them, and writes can continue. With --host, --rack or --zone, the metadata nodes elsewhere must also " +
		"be a majority. Run it before each host or rack of a rolling restart."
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
	isPermanent := false
	requestAssessment := func() (latest *statusapi.StopAssessment, err error) {
		assessment, err = metaclient.CallLeader(ctx, client, wire.MethodAssessStop, &ids)
		if err == nil && assessment.IsSafe {
			assessment.Reason, isPermanent, err = explainMajorityLoss(ctx, client, c.listDomains(placementMap))
			assessment.IsSafe = assessment.Reason == ""
		}
		if isPermanent {
			assessment.Reason += "; to stop only data nodes, give their names"
		}
		return assessment, err
	}
	if c.Wait {
		err = waitWithProgress(ctx, requestAssessment, func(latest *statusapi.StopAssessment) (string, bool, error) {
			return "not yet: " + latest.Reason, latest.IsSafe || isPermanent, nil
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

// explainMajorityLoss is controller.ExplainMajorityLoss for the current status. The leader shows a member as up for a
// while after it has stopped, so one that answers no probe counts as down.
func explainMajorityLoss(
	ctx context.Context, client *metaclient.Client, domains []controller.Domain,
) (reason string, isPermanent bool, _ error) {
	if len(domains) == 0 {
		return "", false, nil
	}
	status, err := requestStatus(ctx, client)
	if err != nil {
		return "", false, err
	}
	reports := probeMembers(ctx, client.GetTransport(), client.GetState().Members)
	oldestFormat := model.NewestFormat
	for index, member := range status.MetaNodes {
		report := reports[member.Address]
		status.MetaNodes[index].IsUp = member.IsUp && report != nil && report.CanVote()
		if report != nil {
			oldestFormat = min(oldestFormat, report.Format)
		}
	}
	reason, isPermanent = controller.ExplainMajorityLoss(status, domains, oldestFormat)
	return reason, isPermanent, nil
}
