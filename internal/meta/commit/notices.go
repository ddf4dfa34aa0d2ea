package commit

import (
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/meta/lognodes"
)

// This file lets the log leave log nodes that are down before the repair delay. Each frame up to the change goes to
// other data nodes too, as a notice, until lognodes.IsNoticeQuorum holds for those that have synced it. Every later
// search hears one of them, and so waits for the next set. It needs model.Format6, whose searches have that rule.

const (
	// maxPendingNoticeCount bounds the copies of a frame that are in flight to nodes outside its set.
	maxPendingNoticeCount = 32
	// maxPlacementCount bounds the maps that a member keeps while no frame is stored.
	maxPlacementCount = 256
)

// placementHistory has the placements of every index that a search may use without noticing a loss. A restore uses that
// of the frame before the last, and a group whose disks were rolled back that of any later entry.
type placementHistory struct {
	placements []indexcmd.Placement
	// previousStoredIndex is the value that storedIndex had before its last change.
	storedIndex, previousStoredIndex model.LogIndex
}

// recordPlacement runs on every member, because the failure of the log nodes may take the leader too.
func (c *Core) recordPlacement() {
	h, recent := &c.placementHistory, c.config.Index.ListRecentPlacements()
	_, appliedIndex := c.config.Index.GetLogNodes()
	if len(recent) == 0 {
		return
	}
	if last := len(h.placements) - 1; last >= 0 && h.placements[last].Index < recent[0].Index {
		h.placements = nil // A snapshot or a long run of changes may have hidden some.
	}
	for _, next := range recent {
		if last := len(h.placements) - 1; last < 0 || h.placements[last].Index < next.Index {
			h.placements = append(h.placements, next)
		}
	}
	if storedIndex := min(c.GetStoredIndex(), appliedIndex); storedIndex != h.storedIndex {
		h.previousStoredIndex, h.storedIndex = min(h.storedIndex, storedIndex), storedIndex
	}
	for len(h.placements) > maxPlacementCount ||
		(len(h.placements) > 1 && h.placements[1].Index <= h.previousStoredIndex) {
		h.placements = slices.Delete(h.placements, 0, 1)
	}
}

// isNoticeQuorum is lognodes.IsNoticeQuorum for every placement before changeIndex. It is false in a process that has
// started too late to know them.
func (h *placementHistory) isNoticeQuorum(changeIndex model.LogIndex, isSelected func(model.DiskID) bool) bool {
	isInsufficient := func(known indexcmd.Placement) bool {
		return known.LogNodes.ChangedAt < changeIndex &&
			!lognodes.IsNoticeQuorum(known.Map, known.LogNodes.Current, isSelected)
	}
	return len(h.placements) > 0 && h.placements[0].Index <= h.previousStoredIndex &&
		!slices.ContainsFunc(h.placements, isInsufficient)
}

// notice is the way of the current frame to the nodes outside its set.
type notice struct {
	delivery *delivery
	send     sendFunc
	// states has the calls to those nodes, and retryTimes the earliest repetition of each one that has failed.
	states       map[model.DiskID]callState
	retryTimes   map[model.DiskID]time.Time
	pendingCount int
	// isComplete means that every later search hears a node that has the frame.
	isComplete bool
}

// advanceNotice does nothing unless another set follows that of the current frame, and the members that are up are
// no write quorum.
func (l *leadership) advanceNotice() {
	c, n := l.core, l.notice
	if n == nil || n.delivery != l.sender.current {
		l.notice = nil
		return
	}
	logNodes, set := c.getLogNodes(), n.delivery.nodes
	if n.isComplete || logNodes.ChangedAt <= model.LogIndex(l.writer.cursor.Index) {
		return
	}
	sets := l.writer.listRemainingSets(logNodes, l.writer.cursor.Index)
	if len(sets) < 2 || set.IsWriteQuorum(func(node recoverylog.Node) bool { return !c.isDown(node) }) ||
		c.config.Index.GetState().Format < model.Format6 {
		return
	}
	if n.states == nil {
		n.states, n.retryTimes = map[model.DiskID]callState{}, map[model.DiskID]time.Time{}
	}
	// A member of the set gets the frame from the delivery, unless it has another tail file by now.
	for _, node := range set.Nodes {
		if n.delivery.states[node.Tail] == callStored {
			n.states[node.Disk] = callStored
		}
	}
	c.recordPlacement()
	hasFrame := func(disk model.DiskID) bool { return n.states[disk] == callStored }
	isReporting := func(disk model.DiskID) bool { return c.reports[disk].term == l.term }
	if n.isComplete = c.placementHistory.isNoticeQuorum(sets[1].Index, hasFrame); n.isComplete {
		c.config.Logger.Info("leaving log nodes that are down; enough other data nodes know of the change",
			"change_index", sets[1].Index)
	} else if c.placementHistory.isNoticeQuorum(sets[1].Index, isReporting) {
		l.startNoticeCalls()
	}
}

func (l *leadership) startNoticeCalls() {
	c, n := l.core, l.notice
	for registered := range c.config.Index.GetMap().Nodes() {
		report := c.reports[registered.Disk]
		node := recoverylog.Node{Tail: report.tail.ID, Disk: registered.Disk}
		isNode := func(member recoverylog.Node) bool { return member.Tail == node.Tail }
		if n.pendingCount >= maxPendingNoticeCount || registered.Health.IsDown || report.term != l.term ||
			n.states[node.Disk] != callIdle || c.config.ReadClock().Before(n.retryTimes[node.Disk]) ||
			slices.ContainsFunc(n.delivery.nodes.Nodes, isNode) {
			continue
		}
		n.states[node.Disk] = callPending
		n.pendingCount++
		n.send(node, report.address, func(err error) {
			n.pendingCount--
			if n.states[node.Disk] = callStored; err != nil {
				n.states[node.Disk], n.retryTimes[node.Disk] = callIdle, c.config.ReadClock().Add(retryDelay)
			}
		})
	}
}

// listUnheardNodes implements SearchConfig.ListUnheardNodes for a cold start.
func (c *Core) listUnheardNodes(hasAnswered func(model.DiskID) bool) (names []string) {
	placementMap, isSilent := c.config.Index.GetMap(), func(disk model.DiskID) bool { return !hasAnswered(disk) }
	if c.config.Index.GetState().Format < model.Format6 ||
		lognodes.IsSilenceToleratedByColdStart(placementMap, c.getLogNodes().Current, isSilent) {
		return nil
	}
	for node := range placementMap.Nodes() {
		if !node.IsRemoved() && !node.Health.IsDown && isSilent(node.Disk) {
			names = append(names, node.Name)
		}
	}
	return names
}
