package metanode

import (
	"context"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/codec"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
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
	unfilteredRules := n.index.ListUnfilteredRules()
	command := indexcmd.Command{UpgradeFormat: model.NewestFormat, FirstDataKey: new(model.GenerateDataKey())}
	if _, err := n.client.Commit(ctx, command); err != nil {
		return err
	}
	n.logger.Info("raised the cluster's format", "format", model.NewestFormat)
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

// isLogFollowerCall selects the calls with which an archive of release 0.3.0 continues its log: the read of entries,
// which it stores without decoding them, and that of the bare state. It would repeat a refused call for ever.
func isLogFollowerCall(peerFormat model.Format, method string, message []byte) bool {
	if peerFormat != model.Format3 {
		return false
	}
	var request wire.ReadRequest
	stateQuery := indexquery.Query{Resolve: &indexquery.ResolveQuery{}}
	readsRows := func(query indexquery.Query) bool { return !reflect.DeepEqual(query, stateQuery) }
	return method == wire.MethodReadLog.Name || (method == wire.MethodRead.Name &&
		codec.Unmarshal(message, &request) == nil && !slices.ContainsFunc(request.Queries, readsRows))
}
