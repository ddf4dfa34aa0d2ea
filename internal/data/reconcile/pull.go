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
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

const (
	// peerRetryDelay keeps an unreachable peer from costing every step a timeout.
	peerRetryDelay = 5 * time.Second
	// fetchBytes is the usual limit of one fetch. Smaller fetches let reading, sending and writing overlap.
	fetchBytes = 4 << 20
)

// Fetch is one request to a peer.
type Fetch struct {
	Address string
	Request wire.FetchBlobsRequest
}

// FetchOutcome answers the Fetch with the given index. The receiver owns Payload.
type FetchOutcome struct {
	Index    int
	Response *wire.FetchBlobsResponse
	Payload  *buffer.Buffer
	Err      error
}

// Peers are the other data nodes.
type Peers interface {
	// FetchAll runs the fetches concurrently. It calls deliver once for each, in any order and on
	// the caller's goroutine, and returns after the last.
	FetchAll(ctx context.Context, fetches []Fetch, deliver func(FetchOutcome))
}

// pull is the copy of one blob to this node.
type pull struct {
	task *backfillTask
	ref  model.BlobRef
	// sources are the holders that have not been asked yet, best first.
	sources []*ring.Node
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

// rotateSources spreads the fetches over the equally good sources of a partition. offset counts the
// bytes that were requested of it before. A small partition so needs only one source,
// and with it one connection.
func rotateSources(sources []*ring.Node, equalCount int, partition model.PartitionID, offset int64) []*ring.Node {
	first := int((int64(partition) + offset/fetchBytes) % int64(max(1, equalCount)))
	if first == 0 {
		return sources
	}
	return slices.Concat(sources[first:equalCount], sources[:first], sources[equalCount:])
}

// copyBlobs asks one source after the other for each blob until it is durable on this disk, and
// returns the bytes that were copied.
func (r *Reconciler) copyBlobs(ctx context.Context, pulls []*pull) int64 {
	isFull := r.Store.GetUsage().Full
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
			p.err = nil
		}
		remaining = append(remaining, p)
	}
	// Blobs of one generation were written together, so they lie near each other on their sources.
	slices.SortStableFunc(remaining, func(a, b *pull) int {
		return cmp.Compare(a.ref.ID.GetGeneration(),
			b.ref.ID.GetGeneration())
	})
	var copiedBytes int64
	for {
		fetches, groups := r.planFetches(remaining)
		if len(fetches) == 0 {
			break
		}
		var writes sync.WaitGroup
		r.Peers.FetchAll(ctx, fetches,
			func(outcome FetchOutcome) { r.storeFetched(groups[outcome.Index], outcome, &writes) })
		r.Store.EnsureCommit()
		writes.Wait()
		remaining = slices.DeleteFunc(remaining, func(p *pull) bool {
			if p.isStored {
				copiedBytes += int64(p.ref.Size)
				r.metrics.copiedBlobs.Inc()
			}
			return p.isStored
		})
	}
	r.checkpoint.CopiedBytes += copiedBytes
	r.metrics.copiedBytes.Add(float64(copiedBytes))
	return copiedBytes
}

// fetchGroup is the pulls of one Fetch.
type fetchGroup struct {
	source *ring.Node
	pulls  []*pull
	bytes  int
}

// planFetches takes the next usable source of each pull, and groups the pulls by source.
func (r *Reconciler) planFetches(pulls []*pull) (fetches []Fetch, groups []*fetchGroup) {
	now := r.Clock()
	openGroups := map[model.NodeID]int{}
	for _, p := range pulls {
		for len(p.sources) > 0 && now.Before(r.backfill.peerRetryAt[p.sources[0].ID]) {
			p.err, p.sources = fmt.Errorf("%s is unreachable", p.sources[0].Name), p.sources[1:]
		}
		if len(p.sources) == 0 {
			continue
		}
		source := p.sources[0]
		p.sources = p.sources[1:]
		index, isOpen := openGroups[source.ID]
		if !isOpen || len(groups[index].pulls) == wire.MaxFetchCount ||
			groups[index].bytes+int(p.ref.Size) > fetchBytes {
			index, openGroups[source.ID] = len(groups), len(groups)
			groups = append(groups, &fetchGroup{source: source})
			fetches = append(fetches, Fetch{
				Address: source.Address, Request: wire.FetchBlobsRequest{DiskID: source.Disk},
			})
		}
		groups[index].pulls, groups[index].bytes = append(groups[index].pulls, p), groups[index].bytes+int(p.ref.Size)
		request := &fetches[index].Request
		request.Blobs = append(request.Blobs, p.ref)
		request.LostCopyCount = max(request.LostCopyCount, p.task.lostCopyCount)
	}
	return fetches, groups
}

// storeFetched queues the writes of a fetch's blobs. The store checks each against the checksum
// from the index, so a peer cannot spread a bad copy.
func (r *Reconciler) storeFetched(group *fetchGroup, outcome FetchOutcome, writes *sync.WaitGroup) {
	defer outcome.Payload.Release()
	err := outcome.Err
	if err == nil {
		err = checkFetched(group.pulls, outcome)
	}
	if err != nil {
		if model.CodeOf(err) != model.CodeOverloaded {
			r.backfill.peerRetryAt[group.source.ID] = r.Clock().Add(peerRetryDelay)
		}
		for _, p := range group.pulls {
			p.recordFailure(fmt.Errorf("%s: %w", group.source.Name, err))
		}
		return
	}
	var data []byte
	if outcome.Payload != nil {
		data = outcome.Payload.Bytes
	}
	for index, result := range outcome.Response.Results {
		p := group.pulls[index]
		if result.Code != "" {
			if result.Code != model.CodeBlobMissing {
				p.recordFailure(model.Errorf(result.Code, "%s cannot read its copy: %s", group.source.Name,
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
				p.sources = append(slices.Clip(p.sources), group.source)
				p.deferredCount++
				continue
			}
			r.recoverLabel(&blob)
		}
		writes.Add(1)
		outcome.Payload.Retain()
		r.Store.PutWithOptions(blob, blobstore.WriteOptions{IsBackground: true}, func(err error) {
			p.isStored, p.err = err == nil, err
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
