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

// CheckEnd fails with ErrGap if a data disk knows of a stored entry after end. The log must be sealed.
func (r *Reader) CheckEnd(ctx context.Context, end *recoverylog.FrameHeader) error {
	for disk, known := range r.readEvidence(ctx) {
		if known.Lineage > end.Lineage || (known.Lineage == end.Lineage && uint64(known.Index) > end.Last.Index) {
			return fmt.Errorf("%w: it ends at entry %d, but the data node at %s has seen the later entry %d; "+
				"if a --log-dir has returned to an older copy, start its node on the newer one",
				ErrGap, end.Last.Index, disk.Address, known.Index)
		}
	}
	return ctx.Err()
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
