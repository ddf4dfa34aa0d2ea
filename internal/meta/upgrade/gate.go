// Package upgrade raises the cluster's format once no process of an earlier release is left, and reports what
// prevents that. Gate decides without I/O, and Runner connects it to a leader.
package upgrade

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

// quietCheckCount is the number of consecutive checks that must find no outdated or missing process. Every running
// process calls the leader several times in that period. Checks are counted, not timed, so a leader that was paused
// does not mistake its own silence for theirs.
const quietCheckCount = 20

// Member is a metadata node. Its Release is empty if it is down or has not answered.
type Member struct {
	Name string
	wire.MemberRelease
}

// Observation is the input of one check.
type Observation struct {
	Format  model.Format
	Members []Member
	Map     *ring.Map
	// DataNodes is from the status.
	DataNodes []statusapi.DataNodeStatus
	// IsRestoring makes a data node that is down no blocker. It may have been removed after the backup, and its
	// retirement can wait for the end of the restore, which waits for the format.
	IsRestoring bool
	// OutdatedHost, unless empty, is where an outdated process has called from since the previous check.
	OutdatedHost string
}

// Gate decides when the format rises. The zero value has made no check.
type Gate struct {
	// quietCount counts the consecutive checks that found no blocker but holds.
	quietCount int
	// outdatedHost stays a blocker for outdatedCheckCount further checks, so that it shows between its calls.
	outdatedHost       string
	outdatedCheckCount int
}

// Check returns the state of the upgrade, and whether the leader raises the format now.
func (g *Gate) Check(observed Observation) (_ statusapi.Upgrade, mustRaise bool) {
	upgrade := describeFormat(observed.Format)
	if upgrade.State == statusapi.UpgradeComplete {
		return upgrade, false
	}
	upgrade.Blockers = listNodeBlockers(observed)
	g.quietCount, g.outdatedCheckCount = g.quietCount+1, g.outdatedCheckCount-1
	if observed.OutdatedHost != "" {
		g.outdatedHost, g.outdatedCheckCount = observed.OutdatedHost, quietCheckCount/2
	}
	if observed.OutdatedHost != "" || slices.ContainsFunc(upgrade.Blockers, isProcessBlocker) {
		g.quietCount = 0
	}
	if g.outdatedCheckCount > 0 {
		upgrade.Blockers = append(upgrade.Blockers,
			statusapi.UpgradeBlocker{Cause: statusapi.BlockerOutdated, Role: roleOther, Name: g.outdatedHost})
	}
	switch {
	case slices.ContainsFunc(upgrade.Blockers, isProcessBlocker):
		upgrade.State = statusapi.UpgradeBlocked
	case g.quietCount > quietCheckCount && len(upgrade.Blockers) > 0:
		upgrade.State = statusapi.UpgradeHeld
	default:
		mustRaise = g.quietCount > quietCheckCount
	}
	return upgrade, mustRaise
}

// describeFormat returns the state of an upgrade without a known blocker.
func describeFormat(format model.Format) statusapi.Upgrade {
	upgrade := statusapi.Upgrade{
		State: statusapi.UpgradeChecking, Format: format, TargetFormat: model.NewestFormat,
		Blockers: []statusapi.UpgradeBlocker{},
	}
	if format >= model.NewestFormat {
		upgrade.State = statusapi.UpgradeComplete
	}
	return upgrade
}

func isProcessBlocker(blocker statusapi.UpgradeBlocker) bool {
	return blocker.Cause != statusapi.BlockerHold
}

func listNodeBlockers(observed Observation) []statusapi.UpgradeBlocker {
	blockers := []statusapi.UpgradeBlocker{}
	add := func(cause statusapi.BlockerCause, role, name string) {
		blockers = append(blockers, statusapi.UpgradeBlocker{Cause: cause, Role: role, Name: name})
	}
	for _, member := range observed.Members {
		switch {
		case member.Release == "":
			add(statusapi.BlockerDown, "meta", member.Name)
		case member.Release != model.Release:
			add(statusapi.BlockerOutdated, "meta", member.Name)
		case member.HeldFormat != 0 && member.HeldFormat < model.NewestFormat:
			add(statusapi.BlockerHold, "meta", member.Name)
		}
	}
	for node := range observed.Map.Nodes() {
		if !observed.IsRestoring && node.Health.IsDown && !node.Health.IsDead && node.State != ring.NodeRetired {
			add(statusapi.BlockerDown, "data", node.Name)
		}
	}
	return append(blockers, listLogBlockers(observed)...)
}

// listLogBlockers keeps the format while fewer than N data nodes could be log nodes. Every change would depend on those
// few, and without one a full cluster would refuse the deletes that make room (I9).
func listLogBlockers(observed Observation) (blockers []statusapi.UpgradeBlocker) {
	if observed.Format >= model.Format5 {
		return nil // The recovery log exists already.
	}
	workingCount := 0
	for _, node := range observed.DataNodes {
		switch {
		case node.Tail == nil || node.State == "retired" || node.State == "replaced":
		case node.Tail.ID != 0:
			workingCount++
		default:
			blockers = append(blockers,
				statusapi.UpgradeBlocker{Cause: statusapi.BlockerNoLog, Role: "data", Name: node.Name})
		}
	}
	if workingCount >= observed.Map.GetReplicaCount() {
		return nil
	}
	return blockers
}
