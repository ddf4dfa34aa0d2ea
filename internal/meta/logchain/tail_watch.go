package logchain

import (
	"context"
	"slices"

	"photostore/internal/cluster/recoverylog"
)

// watchTails notes how full the tail files are. It runs beside the segmenter, because a tail file overwrites its frames
// just when the segmenter waits for the disks.
func (k *Keeper) watchTails(ctx context.Context) error {
	newest := k.Index.GetRecoveryChain().Newest
	logNodes, _ := k.Index.GetLogNodes()
	share := k.pollUncoveredShare(ctx, logNodes.Current, newest)
	if share >= maxUncoveredShare && k.fillingEnd.Swap(newest.Last.Index+1) != newest.Last.Index+1 {
		select {
		case k.segmentWakeups <- struct{}{}:
		default:
		}
	}
	return nil
}

// pollUncoveredShare returns the greatest wire.TailState.UncoveredShare of the log nodes that know of newest.
func (k *Keeper) pollUncoveredShare(
	ctx context.Context, logNodes recoverylog.NodeSet, newest recoverylog.SegmentRef,
) (share float64) {
	ctx, cancel := context.WithTimeout(ctx, tailPollTimeout)
	defer cancel()
	reader := k.newReader()
	reader.Disks = slices.DeleteFunc(reader.Disks, func(disk Disk) bool {
		return !slices.ContainsFunc(logNodes.Nodes, func(node recoverylog.Node) bool { return node.Disk == disk.ID })
	})
	for _, state := range reader.readTailStates(ctx, k.Index.GetState().Cluster) {
		if state.Newest != nil && state.Newest.NewestSegment.Last == newest.Last {
			share = max(share, state.UncoveredShare)
		}
	}
	return share
}

func (k *Keeper) newReader() *Reader {
	return NewReader(k.Client.GetTransport(), k.Index.GetMap(), k.Index.ListDataKeys())
}
