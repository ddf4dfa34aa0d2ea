package metanode

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/codec"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
)

const (
	upgradeCheckInterval = 500 * time.Millisecond
	// quietUpgradeChecks is the number of consecutive checks that must find no obstacle. Every
	// running process calls the leader several times in that period. Checks are counted, not timed,
	// so a leader that was paused does not mistake its own silence for theirs.
	quietUpgradeChecks = 20
	upgradeLogInterval = time.Minute
)

// runFormatUpgrade raises the cluster's format once no process of an older release is left. The
// members then refuse such a process, so one that was stopped meanwhile cannot misread anything.
func (n *leaderTerm) runFormatUpgrade(ctx context.Context) {
	obstacleLog := rate.Sometimes{Interval: upgradeLogInterval}
	// The first check has no interval before it, and is not counted.
	quietCount, checkedAt := -1, time.Now()
	wait.RunSteps(ctx, nil, func() time.Duration {
		format := n.index.GetState().Format
		if format >= model.NewestFormat {
			return math.MaxInt64
		}
		since := checkedAt
		quietCount, checkedAt = quietCount+1, time.Now()
		obstacle := findUpgradeObstacle(n.server.GetLastOutdatedCall(), since, n.group.ListMembers(), n.index.GetMap(),
			n.index.GetSettings().NeedsSalvage(n.index.GetState().Lineage))
		if obstacle == nil && quietCount >= quietUpgradeChecks {
			obstacle = n.raiseFormat(ctx)
		}
		if obstacle != nil {
			quietCount = 0
			obstacleLog.Do(func() {
				n.logger.Info("the cluster keeps its format", "format", format, "cause", obstacle)
			})
		}
		return upgradeCheckInterval
	})
}

func (n *leaderTerm) raiseFormat(ctx context.Context) error {
	if _, err := n.client.Commit(ctx, indexcmd.Command{UpgradeFormat: model.NewestFormat}); err != nil {
		return err
	}
	n.logger.Info("raised the cluster's format", "format", model.NewestFormat)
	return nil
}

// raiseStoredFormat raises an index of an earlier release to model.OldestServedFormat. No client accepts the index
// before, so the leader proposes the batch itself. No process of such a release can connect, so it waits for none.
func (n *node) raiseStoredFormat(ctx context.Context) error {
	state := n.index.GetState()
	if state.Format >= model.OldestServedFormat {
		return nil
	}
	unfilteredRules := n.index.ListUnfilteredRules()
	commands := []indexcmd.Command{{UpgradeFormat: model.OldestServedFormat, FirstDataKey: new(model.GenerateDataKey())}}
	_, _, err := n.group.Propose(ctx, codec.Marshal(indexcmd.Batch{
		Version: indexcmd.SelectBatchVersion(commands), Cluster: state.Cluster, Lineage: state.Lineage,
		KnownIndex: state.Index, Time: time.Now().UnixMilli(), Commands: commands,
	}))
	if format := n.index.GetState().Format; format < model.OldestServedFormat {
		return errors.Join(fmt.Errorf("the index still has format %d", format), err)
	}
	n.logger.Info("raised the cluster's format", "format", model.OldestServedFormat)
	for bucket, ruleIDs := range unfilteredRules {
		n.logger.Warn("disabled lifecycle rules that have neither Filter nor Prefix",
			"bucket", bucket, "rules", ruleIDs)
	}
	return nil
}

// findUpgradeObstacle returns why a process of an older release may still be in use, or nil.
//
// While isRestoring, a data node that is down is no obstacle. It may have been removed after the backup, and its
// retirement can wait for the end of the restore, which waits for the format.
func findUpgradeObstacle(
	outdated rpc.OutdatedCall, since time.Time, members []statusapi.MetaNodeStatus, placementMap *ring.Map,
	isRestoring bool,
) error {
	if !outdated.Time.Before(since) {
		return fmt.Errorf("a process of an older release called from %s", outdated.Peer)
	}
	for _, member := range members {
		if !member.IsUp {
			return fmt.Errorf("metadata node %s is down", member.Name)
		}
	}
	for node := range placementMap.Nodes() {
		if !isRestoring && node.Health.IsDown && !node.Health.IsDead && node.State != ring.NodeRetired {
			return fmt.Errorf("data node %s is down", node.Name)
		}
	}
	return nil
}
