package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/stripecode"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

// peerRetryDelay keeps an unreachable peer from costing every step a timeout.
const peerRetryDelay = 5 * time.Second

// FetchOutcome answers a Fetch. The receiver owns Payload.
type FetchOutcome struct {
	Fetch    *Fetch
	Response *wire.FetchBlobsResponse
	Payload  *buffer.Buffer
	Err      error
}

// Peers are the other data nodes.
type Peers interface {
	// FetchAll calls startFetch whenever it has room for another concurrent fetch, until the result is nil. It
	// calls deliver once for each, in any order, and returns after the last. Both run on the caller's goroutine.
	FetchAll(ctx context.Context, startFetch func() *Fetch, deliver func(FetchOutcome))
}

var errMissingEverywhere error = model.Errorf(model.CodeBlobMissing, "every holder reports it missing")

// pull is the copy of one blob to this node: to its disk for task, or else to destination.
type pull struct {
	task        *backfillTask
	ref         model.BlobRef
	destination *buffer.Buffer
	// label accompanies the bytes in destination.
	label stripecode.Label
	// lostCopyCount is the number of live copies that the blob's partition lacks.
	lostCopyCount int
	// sources are the holders that have not been asked yet, best first. The first equalCount are equally good.
	sources    []*ring.Node
	equalCount int
	// isPreferredReader means that readers will ask this node first once it has confirmed the partition.
	isPreferredReader bool
	// isRequested means that a fetch of the current fetchPlan names the blob.
	isRequested bool
	// deferredCount is the number of sources that were appended to sources again, because they have
	// the blob's bytes without its label.
	deferredCount int
	isStored      bool
	// hasBusySource means that a source has refused the fetch for lack of disk time.
	hasBusySource bool
	// err is the last failure other than a holder's answer that it lacks the blob.
	err error
}

func (p *pull) recordFailure(err error) {
	p.err, p.hasBusySource = err, p.hasBusySource || model.CodeOf(err) == model.CodeOverloaded
}

// removeSource leaves the slice unchanged, because the pulls of a partition share it.
func (p *pull) removeSource(index int) {
	p.sources = slices.Concat(p.sources[:index], p.sources[index+1:])
	if index < p.equalCount {
		p.equalCount--
	}
}

// listSources returns the other holders in read order, of which the first equalCount are live
// and confirmed. The page's other nodes follow them.
func listSources(page *indexquery.PartitionPage, self model.NodeID) (sources []*ring.Node, equalCount int) {
	for _, holder := range page.Holders {
		if holder.ID == self {
			continue
		}
		owner := page.Record.FindOwner(holder.ID)
		if owner != nil && owner.Confirmed == holder.Incarnation && !holder.Health.IsDown {
			equalCount++
		}
		sources = append(sources, holder)
	}
	return append(sources, page.OtherNodes...), equalCount
}

// preferLocalSources makes the complete and healthy sources in this node's zone the only ones that are asked first,
// if there are any. In a rebalancing that is the donor. A retiring donor does not count: its one disk would be the
// source of everything that it holds.
func preferLocalSources(
	partition *ring.Partition, sources []*ring.Node, equalCount int, zone *ring.LocalZone,
) (ordered []*ring.Node, localCount int) {
	var others []*ring.Node
	for index, source := range sources {
		coversSource := func(held ring.CopyRange) bool {
			return held.Node == source.ID && held.Incarnation == source.Incarnation && held.From == 0
		}
		isComplete := index < equalCount || slices.ContainsFunc(partition.RetainedRanges, coversSource)
		if isComplete && source.IsMember() && !source.Health.IsDown && !source.Health.IsSlow && zone.IsLocal(source) {
			ordered = append(ordered, source)
		} else {
			others = append(others, source)
		}
	}
	if len(ordered) == 0 {
		return sources, equalCount
	}
	return append(ordered, others...), len(ordered)
}

// copyBlobs makes the blobs durable on this disk, and returns the bytes that count against the operator's cap.
func (r *Reconciler) copyBlobs(ctx context.Context, pulls []*pull) int64 {
	isFull, uncertainty := r.Store.GetUsage().Full, r.Store.CheckAbsenceIsCertain()
	var remaining []*pull
	for _, p := range pulls {
		// A copy that was flagged after a transient read error may be the only one.
		p.err = r.Store.Verify(p.ref.ID)
		switch {
		case p.err == nil:
			if stored, _ := r.Store.Stat(p.ref.ID); stored == p.ref {
				p.isStored = true
			} else {
				p.err = model.Errorf(model.CodeBlobCorrupt,
					"the stored copy has another size or checksum than the index")
			}
			continue
		case isFull:
			p.err = model.Errorf(model.CodeDiskFull, "this node's disk is full")
			continue
		case model.CodeOf(p.err) == model.CodeBlobMissing:
			p.err = uncertainty
		}
		remaining = append(remaining, p)
	}
	transferredBytes := r.copyFragments(ctx, remaining)
	for _, p := range remaining {
		if p.isStored {
			transferredBytes += int64(p.ref.Size)
		}
		// Like the node's blobs and bytes in the status, these counts leave out the recovery log.
		if p.isStored && !p.ref.ID.IsOfRecoveryLog() {
			r.checkpoint.CopiedBytes += int64(p.ref.Size)
			r.metrics.copiedBytes.Add(float64(p.ref.Size))
			r.metrics.copiedBlobs.Inc()
		}
	}
	return transferredBytes
}

// transferBlobs asks one source after the other for each blob, until it is durable on this disk or in its destination.
func (r *Reconciler) transferBlobs(ctx context.Context, pulls []*pull) {
	for remaining := slices.Clone(pulls); ; {
		remaining = slices.DeleteFunc(remaining,
			func(p *pull) bool { return p.isStored || !r.removeUnreachableSources(p) })
		if len(remaining) == 0 {
			return
		}
		var writes sync.WaitGroup
		r.Peers.FetchAll(ctx, newFetchPlan(remaining).startFetch, func(outcome FetchOutcome) {
			outcome.Fetch.source.pendingCount--
			r.storeFetched(outcome, &writes)
		})
		if remaining[0].destination == nil {
			r.Store.EnsureCommit()
		}
		writes.Wait()
	}
}

// removeUnreachableSources reports whether the pull has a source left.
func (r *Reconciler) removeUnreachableSources(p *pull) bool {
	for index, source := range slices.Backward(p.sources) {
		if retryAt, hasFailed := r.backfill.peerRetryAt[source.ID]; hasFailed && r.Clock().Before(retryAt) {
			p.err = cmp.Or(p.err, fmt.Errorf("%s is unreachable", source.Name))
			p.removeSource(index)
		}
	}
	return len(p.sources) > 0
}

// storeFetched queues the writes of a fetch's blobs. The store checks each against the checksum
// from the index, so a peer cannot spread a bad copy.
func (r *Reconciler) storeFetched(outcome FetchOutcome, writes *sync.WaitGroup) {
	defer outcome.Payload.Release()
	source, pulls, err := outcome.Fetch.source.node, outcome.Fetch.pulls, outcome.Err
	if err == nil {
		err = checkFetched(pulls, outcome)
	}
	if err != nil {
		if model.CodeOf(err) != model.CodeOverloaded {
			r.backfill.peerRetryAt[source.ID] = r.Clock().Add(peerRetryDelay)
		}
		for _, p := range pulls {
			p.recordFailure(fmt.Errorf("%s: %w", source.Name, err))
		}
		return
	}
	var data []byte
	if outcome.Payload != nil {
		data = outcome.Payload.Bytes
	}
	if r.Zone.IsRemote(source) {
		r.metrics.crossZoneBytes.Add(float64(len(data)))
	}
	for index, result := range outcome.Response.Results {
		p := pulls[index]
		if result.Code != "" {
			if result.Code != model.CodeBlobMissing {
				p.recordFailure(model.Errorf(result.Code, "%s cannot read its copy: %s", source.Name,
					result.Code))
			}
			continue
		}
		blob := blobstore.Blob{
			Ref:        p.ref,
			Bucket:     result.Bucket,
			Key:        result.Key,
			Descriptor: outcome.Response.Descriptors[index],
			Data:       data[:p.ref.Size],
		}
		data = data[p.ref.Size:]
		if blob.Bucket == "" {
			if len(p.sources) > p.deferredCount {
				p.sources = append(slices.Clip(p.sources), source)
				p.deferredCount++
				continue
			}
			if p.destination == nil {
				r.recoverLabel(&blob)
			}
		}
		if p.destination != nil {
			p.acceptRead(&blob, source)
			continue
		}
		writes.Add(1)
		outcome.Payload.Retain()
		r.Store.PutWithOptions(blob, blobstore.WriteOptions{IsBackground: true, IsDeferred: true}, func(err error) {
			p.isStored, p.err = err == nil, err
			if p.isStored && p.isPreferredReader && r.OfferToCache != nil {
				r.OfferToCache(p.ref, blob.Data)
			}
			outcome.Payload.Release()
			writes.Done()
		})
	}
}

// recoverLabel handles a blob for which no source has a label. It takes the label of this node's
// damaged copy if that is readable, and otherwise reports the loss.
func (r *Reconciler) recoverLabel(blob *blobstore.Blob) {
	if label, err := r.Store.GetLabel(blob.Ref.ID); err == nil && label.Bucket != "" {
		blob.Bucket, blob.Key, blob.Descriptor = label.Bucket, label.Key, label.Descriptor
		return
	}
	r.Logger.Error("no reachable copy of a blob has a readable name and descriptor; copying its bytes without them",
		"blob", blob.Ref.ID)
	r.metrics.unlabeledBlobs.Inc()
}

func checkFetched(pulls []*pull, outcome FetchOutcome) error {
	results := outcome.Response.Results
	if len(results) != len(pulls) {
		return fmt.Errorf("the response has %d results for %d blobs", len(results), len(pulls))
	}
	expectedBytes := 0
	for index, result := range results {
		if result.Code == "" {
			expectedBytes += int(pulls[index].ref.Size)
		}
	}
	if outcome.Payload.Len() != expectedBytes {
		return fmt.Errorf("the response has %d bytes; expected %d", outcome.Payload.Len(), expectedBytes)
	}
	return nil
}
