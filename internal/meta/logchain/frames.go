package logchain

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
)

// frameSet joins frames of any epoch. An entry's ID identifies the log up to it (invariant I10), so the frames of
// an abandoned branch are never reached from the end of the log.
type frameSet map[model.EntryID]linkedEntry

type linkedEntry struct {
	previous model.EntryID
	proposal []byte
}

func (s frameSet) addRun(run Run) {
	previous := run.Start
	for _, entry := range run.Entries {
		if entry.ID.Index == previous.Index+1 {
			s[entry.ID] = linkedEntry{previous, entry.Proposal}
		}
		previous = entry.ID
	}
}

// traceBack returns the longest run that ends at last and has no entry at or before afterIndex.
func (s frameSet) traceBack(last model.EntryID, afterIndex uint64) Run {
	run := Run{Start: last}
	for entry, exists := s[last]; exists && run.Start.Index > afterIndex; entry, exists = s[run.Start] {
		run.Entries = append(run.Entries, model.LogEntry{ID: run.Start, Proposal: entry.proposal})
		run.Start = entry.previous
	}
	slices.Reverse(run.Entries)
	return run
}

// traceForward returns the longest run after start that ends at or before lastIndex. It also ends where two branches
// begin, because only the end of the log shows which of them was given up.
func (s frameSet) traceForward(start model.EntryID, lastIndex uint64) Run {
	successors := map[model.EntryID][]model.EntryID{}
	for id, entry := range s {
		successors[entry.previous] = append(successors[entry.previous], id)
	}
	run := Run{Start: start}
	for next := successors[start]; len(next) == 1 && next[0].Index <= lastIndex; next = successors[next[0]] {
		run.Entries = append(run.Entries, model.LogEntry{ID: next[0], Proposal: s[next[0]].proposal})
	}
	return run
}

// FindNewestFrame returns the greatest frame that a disk reports, or nil, and the disks that have answered.
// Unlike logclient.Finder it needs no quorum, so a later frame may exist.
func (r *Reader) FindNewestFrame(
	ctx context.Context, cluster model.ClusterID,
) (newest *recoverylog.FrameHeader, answered []model.DiskID) {
	for disk, state := range r.readTailStates(ctx, cluster) {
		answered = append(answered, disk.ID)
		if state.Newest.Outranks(newest) {
			newest = state.Newest
		}
	}
	return newest, answered
}

func (r *Reader) readTailStates(ctx context.Context, cluster model.ClusterID) iter.Seq2[Disk, *wire.TailState] {
	return askDisks(ctx, r.Disks, func(ctx context.Context, disk Disk) (*wire.TailState, error) {
		return callDisk(ctx, r, wire.MethodSealTail, disk, &wire.SealTailRequest{Cluster: cluster})
	})
}

// readFrames returns the entries after afterIndex up to last from the tail files.
func (r *Reader) readFrames(
	ctx context.Context, cluster model.ClusterID, afterIndex uint64, last model.EntryID,
) (Run, error) {
	frames, err := r.collectFrames(ctx, cluster, afterIndex, last)
	if err != nil {
		return Run{}, err
	}
	return frames.traceBack(last, afterIndex), nil
}

// collectFrames returns as soon as it has the entries after afterIndex up to last, because every frame has several
// copies. With an error, it returns the frames that it has found.
func (r *Reader) collectFrames(
	ctx context.Context, cluster model.ClusterID, afterIndex uint64, last model.EntryID,
) (frameSet, error) {
	type page struct {
		disk Disk
		*wire.TailPage
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pages := make(chan page, len(r.Disks))
	requestPage := func(disk Disk, cursor uint64) {
		request := &wire.ReadTailRequest{Cluster: cluster, AfterIndex: afterIndex, Cursor: cursor}
		// Another disk may have the frames of one that fails.
		response, _ := callDisk(ctx, r, wire.MethodReadTail, disk, request)
		pages <- page{disk, response}
	}
	for _, disk := range r.Disks {
		go requestPage(disk, 0)
	}
	frames, start := frameSet{}, last
	var failure error
	haveAllAnswered := true
	for pendingCount := len(r.Disks); pendingCount > 0 && start.Index > afterIndex; pendingCount-- {
		next := <-pages
		if next.TailPage == nil {
			haveAllAnswered = false
			continue
		}
		if next.NextCursor != 0 {
			pendingCount++
			go requestPage(next.disk, next.NextCursor)
		}
		for _, frame := range next.Frames {
			if err := r.addFrame(frames, frame); err != nil {
				failure = err
			}
		}
		start = frames.traceBack(start, afterIndex).Start
	}
	if start.Index > afterIndex {
		if haveAllAnswered && failure == nil {
			failure = errAllAnswered
		}
		return frames, errors.Join(ctx.Err(), failure, fmt.Errorf(
			"%w: none of the %d data nodes that were found has entry %d", ErrGap, len(r.Disks), start.Index))
	}
	return frames, nil
}

var errAllAnswered = errors.New("each data node that was asked has returned its frames")

// IsEntryLost reports whether err, from a Reader of the nodes that are up in placementMap, shows that no tail file of
// the cluster has an entry.
func IsEntryLost(err error, placementMap *ring.Map) bool {
	if !errors.Is(err, errAllAnswered) {
		return false
	}
	for node := range placementMap.Nodes() {
		if node.Health.IsDown && node.State != ring.NodeRetired && node.State != ring.NodeReplaced {
			return false
		}
	}
	return true
}

func (r *Reader) addFrame(frames frameSet, frame recoverylog.Frame) error {
	if frame.Header.Last == frame.Header.Previous {
		return nil
	}
	key, err := r.findKey(frame.Entries.Seal.Key)
	if err != nil {
		return err
	}
	entries, err := frame.Entries.Open(key)
	frames.addRun(Run{frame.Header.Previous, entries})
	return err
}
