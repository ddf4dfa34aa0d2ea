package logchain

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

// auditTimeout is the time after which an audit continues without a silent data node.
const auditTimeout = 3 * time.Second

// frameAudit is what the tail files have answered about the entries after the newest segment. It is immutable.
// Each index is that of the last entry with some property, or zero. It counts until a segment covers it.
type frameAudit struct {
	// The entries through checkedIndex were compared with the files in revisions.
	checkedIndex uint64
	revisions    map[recoverylog.TailID]tailRevision
	// underReplicatedIndex is on no write quorum of those files, and missingIndex is in none.
	underReplicatedIndex, missingIndex uint64
	// lostIndex was missing although a seal quorum had answered, which includes a node of every write quorum.
	lostIndex uint64
	// hasSilentNodes means that a log node has not answered, although the controller has it as working.
	hasSilentNodes bool
}

// tailRevision changes whenever a file may have lost a frame.
type tailRevision struct{ loadID, droppedIndex uint64 }

// auditFrames updates Keeper.frames. Nothing repairs a tail file, so a lost copy makes a segment due.
func (k *Keeper) auditFrames(ctx context.Context) error {
	header, previous := k.GetStoredHeader(), k.frames.Load()
	logNodes, _ := k.Index.GetLogNodes()
	if header == nil || header.NewestSegment.Last.Index < max(uint64(logNodes.GetEarliestIndex()), 1) {
		return nil // A restore needs the next segment in any case.
	}
	sets := logNodes.ListChangesFrom(model.LogIndex(header.NewestSegment.Last.Index))
	logDisks, tails := k.listWorkingLogDisks(sets)
	reader := &Reader{Transport: k.Client.GetTransport()}
	next := computeFrameAudit(previous, header, sets, func(afterIndex uint64) (states []*wire.TailState, _ bool) {
		ctx, cancel := context.WithTimeout(ctx, auditTimeout)
		defer cancel()
		request := &wire.SealTailRequest{Cluster: header.Cluster, InventoryAfter: afterIndex}
		for _, state := range askDisks(ctx, logDisks, func(ctx context.Context, disk Disk) (*wire.TailState, error) {
			return callDisk(ctx, reader, wire.MethodSealTail, disk, request)
		}) {
			if slices.Contains(tails, state.Tail) {
				states = append(states, state)
			}
		}
		return states, len(states) < len(logDisks)
	})
	k.frames.Store(next)
	if next.underReplicatedIndex > previous.getUnderReplicatedIndex() {
		wait.Notify(k.segmentWakeups)
	}
	return nil
}

func (k *Keeper) listWorkingLogDisks(sets []indexcmd.LogNodeChange) (disks []Disk, tails []recoverylog.TailID) {
	placementMap, isWorking := k.Index.GetMap(), k.SelectWorkingLogNodes()
	for _, set := range sets {
		for _, logNode := range set.Nodes.Nodes {
			node := placementMap.FindNodeByDisk(logNode.Disk)
			if node != nil && !slices.Contains(tails, logNode.Tail) && isWorking(logNode) {
				disks, tails = append(disks, Disk{node.Disk, node.Address}), append(tails, logNode.Tail)
			}
		}
	}
	return disks, tails
}

func (a *frameAudit) getUnderReplicatedIndex() uint64 {
	if a == nil {
		return 0
	}
	return a.underReplicatedIndex
}

// computeFrameAudit checks the entries up to the stored frame end. While the same revisions answer as for previous,
// which may be nil, it checks only the later entries.
func computeFrameAudit(
	previous *frameAudit, end *recoverylog.FrameHeader, sets []indexcmd.LogNodeChange,
	readInventories func(afterIndex uint64) (_ []*wire.TailState, hasSilentNodes bool),
) *frameAudit {
	previous = cmp.Or(previous, &frameAudit{})
	start := max(previous.checkedIndex, end.NewestSegment.Last.Index)
	states, hasSilentNodes := readInventories(start)
	next, isIncremental := *previous, maps.Equal(previous.revisions, listRevisions(states))
	if !isIncremental && start > end.NewestSegment.Last.Index {
		start = end.NewestSegment.Last.Index
		states, hasSilentNodes = readInventories(start)
	}
	next.checkedIndex, next.revisions, next.hasSilentNodes = end.Last.Index, listRevisions(states), hasSilentNodes

	ranges := map[recoverylog.TailID][]wire.EntryRange{}
	for _, state := range states {
		if state.Newest == nil || state.Newest.Lineage != end.Lineage {
			continue
		}
		// A later frame may have arrived, and made the file drop what its segment covers.
		start = max(start, state.Newest.NewestSegment.Last.Index)
		if ranges[state.Tail] = []wire.EntryRange{{Last: state.Newest.Last.Index}}; state.Inventory != nil {
			ranges[state.Tail] = state.Inventory.Ranges
		}
	}
	underReplicatedIndex, missingIndex := findShortages(ranges, sets, start, end.Last.Index)
	hasAnswered := func(node recoverylog.Node) bool {
		_, exists := next.revisions[node.Tail]
		return exists
	}
	if isIncremental {
		// A new frame has just been stored on a write quorum. If one of its nodes is not asked, counting the copies
		// would make each segment cause the next one.
		next.missingIndex = max(previous.missingIndex, missingIndex)
	} else {
		next.underReplicatedIndex, next.missingIndex = underReplicatedIndex, missingIndex
	}
	if next.lostIndex = min(previous.lostIndex, next.missingIndex); hasSealQuorums(sets, hasAnswered) {
		next.lostIndex = next.missingIndex
	}
	next.underReplicatedIndex = max(next.underReplicatedIndex, next.lostIndex)
	return &next
}

func hasSealQuorums(sets []indexcmd.LogNodeChange, isSelected func(recoverylog.Node) bool) bool {
	return !slices.ContainsFunc(sets,
		func(set indexcmd.LogNodeChange) bool { return !set.Nodes.IsSealQuorum(isSelected) })
}

func listRevisions(states []*wire.TailState) map[recoverylog.TailID]tailRevision {
	revisions := map[recoverylog.TailID]tailRevision{}
	for _, state := range states {
		inventory := cmp.Or(state.Inventory, &wire.TailInventory{})
		revisions[state.Tail] = tailRevision{inventory.LoadID, inventory.DroppedIndex}
	}
	return revisions
}

// findShortages returns the last entry after start through end that ranges has on no write quorum of one of sets, and
// the last that it has nowhere. It consumes ranges.
func findShortages(
	ranges map[recoverylog.TailID][]wire.EntryRange, sets []indexcmd.LogNodeChange, start, end uint64,
) (underReplicatedIndex, missingIndex uint64) {
	for _, list := range ranges {
		slices.SortFunc(list, func(a, b wire.EntryRange) int { return cmp.Compare(a.Previous, b.Previous) })
	}
	var holders []recoverylog.TailID
	hasWriteQuorum := func(set indexcmd.LogNodeChange) bool {
		return set.Nodes.IsWriteQuorum(func(node recoverylog.Node) bool { return slices.Contains(holders, node.Tail) })
	}
	for start < end {
		// The entries after start through last have the same holders.
		last := end
		holders = holders[:0]
		for tail, list := range ranges {
			for len(list) > 0 && list[0].Last <= start {
				list = list[1:]
			}
			if ranges[tail] = list; len(list) > 0 && list[0].Previous <= start {
				holders, last = append(holders, tail), min(last, list[0].Last)
			} else if len(list) > 0 {
				last = min(last, list[0].Previous)
			}
		}
		if !slices.ContainsFunc(sets, hasWriteQuorum) {
			underReplicatedIndex = last
		}
		if start = last; len(holders) == 0 {
			missingIndex = last
		}
	}
	return underReplicatedIndex, missingIndex
}
