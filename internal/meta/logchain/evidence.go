package logchain

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

// Evidence is what the data nodes that have answered know of the recovery log. The zero value is ready for use.
type Evidence struct {
	// Newest is the greatest frame that one of them holds, or nil.
	Newest *recoverylog.FrameHeader
	disks  map[model.DiskID]diskEvidence
}

type diskEvidence struct {
	address string
	newest  *recoverylog.FrameHeader
	*wire.LogEvidence
}

// CollectEvidence adds the answers of the disks that evidence lacks. It waits at most keyTimeout.
func (r *Reader) CollectEvidence(ctx context.Context, cluster model.ClusterID, evidence *Evidence) {
	ctx, cancel := context.WithTimeout(ctx, keyTimeout)
	defer cancel()
	var unasked []Disk
	for _, disk := range r.Disks {
		if !evidence.HasDisk(disk.ID) {
			unasked = append(unasked, disk)
		}
	}
	answers := map[model.DiskID]diskEvidence{}
	maps.Copy(answers, evidence.disks)
	for disk, answer := range askDisks(ctx, unasked, func(ctx context.Context, disk Disk) (diskEvidence, error) {
		known, err := callDisk(ctx, r, wire.MethodReadLogEvidence, disk, &disk.ID)
		if err != nil {
			return diskEvidence{}, err
		}
		answer := diskEvidence{address: disk.Address, LogEvidence: known}
		// The data disk's part counts even if the log directory has failed.
		tail, err := callDisk(ctx, r, wire.MethodSealTail, disk, &wire.SealTailRequest{Cluster: cluster})
		if err == nil {
			answer.newest = tail.Newest
		}
		return answer, nil
	}) {
		if answers[disk.ID] = answer; answer.newest.Outranks(evidence.Newest) {
			evidence.Newest = answer.newest
		}
	}
	evidence.disks = answers
}

// HasDisk reports whether the disk has answered.
func (e *Evidence) HasDisk(id model.DiskID) bool { return e.disks[id].LogEvidence != nil }

// CheckEnd fails with ErrGap if a disk knows of a stored entry after end, which was found after the disk had answered.
func (e *Evidence) CheckEnd(end *recoverylog.FrameHeader) error {
	for _, known := range e.disks {
		if known.Lineage > end.Lineage || (known.Lineage == end.Lineage && uint64(known.Index) > end.Last.Index) {
			return fmt.Errorf("%w: it ends at entry %d, but the data node at %s has seen the later entry %d; "+
				"if a --log-dir has returned to an older copy, start its node on the newer one",
				ErrGap, end.Last.Index, known.address, known.Index)
		}
	}
	return nil
}

// CheckHistory fails with ErrGap if a disk has seen an entry of lineage that history contradicts.
func (e *Evidence) CheckHistory(lineage model.Lineage, history model.History) error {
	for _, known := range e.disks {
		if known.Lineage == lineage && history.Contradicts(known.Witness) {
			return fmt.Errorf("%w: it lacks the entry %d of term %d, which the data node at %s has seen, because it "+
				"went on from an older index, as after `photostore member confirm`",
				ErrGap, known.Witness.Index, known.Witness.Term, known.address)
		}
	}
	return nil
}

// ListGroups returns the Raft groups from which a disk has an entry of history. A group may be repeated.
func (e *Evidence) ListGroups(history model.History) (groups []uint64) {
	for _, known := range e.disks {
		if known.Group != 0 && history.Contains(known.Witness) {
			groups = append(groups, known.Group)
		}
	}
	return groups
}

// FindNewestAnchor returns the greatest wire.LogEvidence.Anchor, or nil.
func (e *Evidence) FindNewestAnchor() (newest *recoverylog.FrameHeader) {
	for _, known := range e.disks {
		if known.Anchor.EndsAfter(newest) {
			newest = known.Anchor
		}
	}
	return newest
}

// ListSegments returns the segments of lineage that the disks have recorded, from the newest to the oldest.
func (e *Evidence) ListSegments(lineage model.Lineage) []recoverylog.SegmentRef {
	segments := map[model.EntryID]recoverylog.SegmentRef{}
	for _, known := range e.disks {
		for _, segment := range known.Segments.Segments {
			if known.Segments.Lineage == lineage {
				segments[segment.Last] = segment
			}
		}
	}
	return slices.SortedFunc(maps.Values(segments), func(a, b recoverylog.SegmentRef) int {
		return cmp.Or(cmp.Compare(b.Last.Index, a.Last.Index), cmp.Compare(b.Last.Term, a.Last.Term))
	})
}

// MayHaveLog reports whether a disk has a frame or an anchor, or may have lost its frames before it had an anchor.
func (e *Evidence) MayHaveLog() bool {
	for _, known := range e.disks {
		if known.Anchor != nil || known.HasLostLogDirectory {
			return true
		}
	}
	return e.Newest != nil
}
