package logchain

import (
	"context"
	"fmt"
	"iter"

	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

// readEvidence waits only for keyTimeout, because every disk follows the log.
func (r *Reader) readEvidence(ctx context.Context) iter.Seq2[Disk, *wire.LogEvidence] {
	return askDisks(ctx, r.Disks, func(ctx context.Context, disk Disk) (*wire.LogEvidence, error) {
		ctx, cancel := context.WithTimeout(ctx, keyTimeout)
		defer cancel()
		return callDisk(ctx, r, wire.MethodReadLogEvidence, disk, &disk.ID)
	})
}

// Witnesses has the address of a disk for each entry that one knows to be stored, by index and term.
type Witnesses map[uint64]map[uint64]string

// CheckEnd fails with ErrGap if a data disk knows of a stored entry after end. The log must be sealed.
func (r *Reader) CheckEnd(ctx context.Context, end *recoverylog.FrameHeader) (Witnesses, error) {
	witnesses := Witnesses{}
	for disk, known := range r.readEvidence(ctx) {
		if known.Lineage > end.Lineage || (known.Lineage == end.Lineage && uint64(known.Index) > end.Last.Index) {
			return nil, fmt.Errorf("%w: it ends at entry %d, but the data node at %s has seen the later entry %d; "+
				"if a --log-dir has returned to an older copy, start its node on the newer one",
				ErrGap, end.Last.Index, disk.Address, known.Index)
		}
		if entry := known.Witness; known.Lineage == end.Lineage {
			if witnesses[entry.Index] == nil {
				witnesses[entry.Index] = map[uint64]string{}
			}
			witnesses[entry.Index][entry.Term] = disk.Address
		}
	}
	return witnesses, ctx.Err()
}

// CheckRun fails with ErrGap if a disk has seen another entry at one of the indexes of run.
func (w Witnesses) CheckRun(run Run) error {
	for _, entry := range run.Entries {
		for term, address := range w[entry.ID.Index] {
			if term != entry.ID.Term {
				return fmt.Errorf("%w: it lacks the entry %d of term %d, which the data node at %s has seen, "+
					"because it went on from an older index after `photostore member confirm`",
					ErrGap, entry.ID.Index, term, address)
			}
		}
	}
	return nil
}

// FindNewestAnchor returns the greatest wire.LogEvidence.Anchor, or nil.
func (r *Reader) FindNewestAnchor(ctx context.Context) (newest *recoverylog.FrameHeader) {
	for _, known := range r.readEvidence(ctx) {
		if known.Anchor.EndsAfter(newest) {
			newest = known.Anchor
		}
	}
	return newest
}
