package reconcile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/stripecode"
	"photostore/internal/data/blobstore"
)

// reconstruction is the decoding of one fragment from the others of its stripe.
type reconstruction struct {
	// target is the pull that has not found the fragment. It gets the failure, if there is one.
	target *pull
	stripe *model.Stripe
	shard  int
	// accept gets the fragment, whose CRC equals that in the index.
	accept func(content []byte)
	// candidates are the shards that have not been asked for, best first. reads is indexed by shard.
	candidates []int
	reads      []*pull
	// lostCopyCount is that of a partition which is as close to a loss as the stripe.
	lostCopyCount int
	// isUndecodable means that too few other fragments exist, even with those of the nodes that are expected back.
	isUndecodable bool
}

func newReconstruction(target *pull, stripe *model.Stripe, accept func([]byte)) *reconstruction {
	_, slot := target.ref.ID.Partition(1).LocateSlot()
	return &reconstruction{target: target, stripe: stripe, shard: stripe.GetShard(slot), accept: accept}
}

// needsReconstruction reports whether a pull is of a fragment that waiting for a busy source would not bring.
func (p *pull) needsReconstruction() bool {
	return p.ref.ID.IsFragment() && !p.isStored && !p.hasBusySource
}

// copyFragments is transferBlobs for pulls that may be of fragments. Only a fragment that cannot be decoded is worth
// the timeout of a holder that is down.
func (r *Reconciler) copyFragments(ctx context.Context, pulls []*pull) (readBytes int64) {
	var incomplete []*pull
	downSources := map[*pull][]*ring.Node{}
	for _, p := range pulls {
		if p.ref.ID.IsFragment() {
			downSources[p] = p.takeDownSources()
		}
	}
	r.transferBlobs(ctx, pulls)
	for _, p := range pulls {
		if p.needsReconstruction() {
			incomplete = append(incomplete, p)
		}
	}
	for chunk := range slices.Chunk(incomplete, indexquery.MaxStripesPerQuery) {
		readBytes += r.rebuildFragments(ctx, chunk)
	}
	for _, p := range incomplete {
		p.sources, p.equalCount, p.deferredCount = downSources[p], 0, 0
	}
	r.transferBlobs(ctx, slices.DeleteFunc(incomplete, func(p *pull) bool { return p.isStored }))
	return readBytes
}

// takeDownSources removes the sources that the map shows as stopped, and returns them.
func (p *pull) takeDownSources() (down []*ring.Node) {
	for index, source := range slices.Backward(p.sources) {
		if !source.IsRunning() {
			down = append(down, source)
			p.removeSource(index)
		}
	}
	return down
}

// rebuildFragments decodes the fragments of a backfill and makes them durable. It returns the bytes that it has read.
func (r *Reconciler) rebuildFragments(ctx context.Context, pulls []*pull) (readBytes int64) {
	ids, includesOtherNodes := make([]model.BlobID, len(pulls)), false
	for index, p := range pulls {
		ids[index], includesOtherNodes = p.ref.ID, includesOtherNodes || p.task.includesOtherNodes
	}
	v, err := r.readView(ctx, []indexquery.Query{{Stripes: ids}})
	if err != nil {
		for _, p := range pulls {
			p.recordFailure(err)
		}
		return 0
	}
	var writes sync.WaitGroup
	var reconstructions []*reconstruction
	for index, stripe := range v.results[0].Stripes {
		// The stripe is nil if it has just been purged. The backfill's next attempt does not list it.
		if p := pulls[index]; stripe != nil {
			reconstructions = append(reconstructions, newReconstruction(p, stripe, func(content []byte) {
				r.storeDecodedFragment(p, stripe, content, &writes)
			}))
		}
	}
	readBytes = r.reconstructFragments(ctx, reconstructions, includesOtherNodes)
	r.Store.EnsureCommit()
	writes.Wait()
	r.queueUndecodableStripes(ctx, reconstructions)
	return readBytes
}

// queueUndecodableStripes asks for the rewrite of the stripes that no repair can complete. Each of their intact members
// is left with its own fragment as its only copy. The backfill's next attempt repeats the request, which is idempotent.
func (r *Reconciler) queueUndecodableStripes(ctx context.Context, reconstructions []*reconstruction) {
	var fragments []model.BlobRef
	for _, c := range reconstructions {
		if c.isUndecodable {
			fragments = append(fragments, c.target.ref)
		}
	}
	// After a restore, the fragments may be on nodes that the map does not list as their holders.
	if !r.settings.CollectionEnabled {
		return
	}
	for chunk := range slices.Chunk(fragments, indexcmd.MaxQueuedBlobCount) {
		command := indexcmd.Command{Maintenance: &indexcmd.Maintenance{QueueBlobs: chunk}}
		if _, err := r.Index.Commit(ctx, command); err != nil && ctx.Err() == nil {
			r.Logger.Warn("the request to rewrite undecodable stripes failed and will be retried", "error", err)
			return
		}
	}
}

// storeDecodedFragment keeps the member's label if this node's damaged copy still has it. Parity covers no label.
func (r *Reconciler) storeDecodedFragment(p *pull, stripe *model.Stripe, content []byte, writes *sync.WaitGroup) {
	label := stripecode.EncodeLabel(stripe, stripecode.Label{})
	if own, err := r.Store.GetLabel(p.ref.ID); err == nil && own.Bucket != "" {
		label = stripecode.Label{Bucket: own.Bucket, Key: own.Key, Descriptor: own.Descriptor}
	}
	blob := blobstore.Blob{
		Ref: p.ref, Bucket: label.Bucket, Key: label.Key, Descriptor: label.Descriptor, Data: content,
	}
	writes.Add(1)
	r.Store.PutWithOptions(blob, blobstore.WriteOptions{IsBackground: true, IsDeferred: true}, func(err error) {
		p.isStored, p.err = err == nil, err
		writes.Done()
	})
}

// reconstructFragments ends each reconstruction, and returns the bytes that it has read.
func (r *Reconciler) reconstructFragments(
	ctx context.Context, reconstructions []*reconstruction, includesOtherNodes bool,
) (readBytes int64) {
	if len(reconstructions) == 0 {
		return 0
	}
	var slots []model.PartitionID
	for _, c := range reconstructions {
		slots = append(slots, listSlots(c.stripe.ID.GetGroup(), c.stripe.Code)...)
	}
	pages, _, err := r.readPartitions(ctx, slots, includesOtherNodes)
	if err != nil {
		for _, c := range reconstructions {
			c.target.recordFailure(err)
		}
		return 0
	}
	preferences := r.rankSlots(pages)
	for len(reconstructions) > 0 {
		count, memoryBytes := 0, int64(0)
		for ; count < len(reconstructions) && memoryBytes < r.getStepBytes(); count++ {
			c := reconstructions[count]
			c.listCandidates(preferences)
			memoryBytes += int64(c.stripe.GetShardSize()) * int64(c.stripe.Code.DataCount)
		}
		r.readShards(ctx, reconstructions[:count], pages)
		for _, c := range reconstructions[:count] {
			readBytes += r.decodeFragment(c, pages)
		}
		reconstructions = reconstructions[count:]
	}
	return readBytes
}

// slotPreference orders the slots as sources, lowest first.
type slotPreference struct {
	rank, tieBreaker int
}

// The ranks of a slot as a source.
const (
	slotLocal = iota
	slotRemote
	slotSlow
	slotUnverified
	slotDown
)

// rankSlots breaks ties at random, so that repairs spread their reads over all disks.
func (r *Reconciler) rankSlots(pages partitionPages) map[model.PartitionID]slotPreference {
	preferences, seed := make(map[model.PartitionID]slotPreference, len(pages)), r.Random.Uint32()|1
	for id, page := range pages {
		rank := slotRemote
		switch {
		case !slices.ContainsFunc(page.Holders, (*ring.Node).IsRunning):
			rank = slotDown
		case ring.CountVerifiedCopies(&page.Record, page.Holders) == 0:
			rank = slotUnverified
		case page.Holders[0].Health.IsSlow:
			rank = slotSlow
		case r.Zone.IsLocal(page.Holders[0]):
			rank = slotLocal
		}
		preferences[id] = slotPreference{rank, int(uint32(id) * seed)}
	}
	return preferences
}

func (c *reconstruction) listCandidates(preferences map[model.PartitionID]slotPreference) {
	getPreference := func(shard int) slotPreference { return preferences[c.stripe.GetFragment(shard).ID.Partition(1)] }
	verifiedCount := 0
	for shard := range c.stripe.Code.GetSlotCount() {
		if shard != c.shard && c.stripe.GetFragment(shard).Size > 0 {
			c.candidates = append(c.candidates, shard)
			if getPreference(shard).rank < slotUnverified {
				verifiedCount++
			}
		}
	}
	slices.SortFunc(c.candidates, func(a, b int) int {
		first, second := getPreference(a), getPreference(b)
		return cmp.Or(first.rank-second.rank, cmp.Compare(first.tieBreaker, second.tieBreaker))
	})
	c.reads = make([]*pull, c.stripe.Code.GetSlotCount())
	if c.lostCopyCount = 1; verifiedCount <= len(c.stripe.Members) {
		c.lostCopyCount = 2
	}
}

// countMissingShards returns how many more fragments the decoding needs. A shard without a member is known.
func (c *reconstruction) countMissingShards() int {
	missingCount := len(c.stripe.Members)
	for _, read := range c.reads {
		if read.getContent() != nil {
			missingCount--
		}
	}
	return missingCount
}

// readShards asks for as few fragments as would suffice, and for others in place of those that fail.
func (r *Reconciler) readShards(ctx context.Context, reconstructions []*reconstruction, pages partitionPages) {
	for {
		var pulls []*pull
		for _, c := range reconstructions {
			count := min(c.countMissingShards(), len(c.candidates))
			for _, shard := range c.candidates[:count] {
				fragment := c.stripe.GetFragment(shard)
				c.reads[shard] = r.newRead(fragment, fragment.Size, pages[fragment.ID.Partition(1)])
				c.reads[shard].lostCopyCount = c.lostCopyCount
				pulls = append(pulls, c.reads[shard])
			}
			c.candidates = c.candidates[count:]
		}
		if len(pulls) == 0 {
			return
		}
		r.transferBlobs(ctx, pulls)
	}
}

// decodeFragment ends a reconstruction, and returns the bytes that it has read. It leaves the target without an error,
// and so possibly lost, only if too few fragments exist even with those that could not be read.
func (r *Reconciler) decodeFragment(c *reconstruction, pages partitionPages) (readBytes int64) {
	size, awaitedCount := int(c.target.ref.Size), 0
	pieces, failures := make([][]byte, len(c.reads)), []*pull{}
	for shard, read := range c.reads {
		if read == nil {
			continue
		}
		defer read.destination.Release()
		if content := read.getContent(); content != nil {
			pieces[shard], readBytes = content[:min(size, len(content))], readBytes+int64(len(content))
		} else if read.err != nil {
			failures = append(failures, read)
			if read.hasBusySource || isSlotExpectedBack(pages[read.ref.ID.Partition(1)]) {
				awaitedCount++
			}
		}
	}
	c.isUndecodable = awaitedCount < c.countMissingShards()
	content, err := stripecode.Decode(c.stripe, c.shard, stripecode.Range{Length: size}, pieces)
	switch {
	case err == nil:
		r.metrics.decodedBytes.Add(float64(size))
		c.accept(content)
	case model.CodeOf(err) != model.CodeBlobMissing:
		c.target.recordFailure(err)
	case len(failures) >= c.countMissingShards():
		for _, read := range failures {
			c.target.recordFailure(fmt.Errorf("too few other fragments are readable: %w", read.err))
		}
	}
	return readBytes
}

// isSlotExpectedBack reports whether a failed read of the slot may be transient: the map has a verified copy of it, or
// a holder is down and not yet dead.
func isSlotExpectedBack(page *indexquery.PartitionPage) bool {
	return ring.CountVerifiedCopies(&page.Record, page.Holders) > 0 || slices.ContainsFunc(page.Holders,
		func(holder *ring.Node) bool { return holder.Health.IsDown && !holder.NeedsRepair() })
}
