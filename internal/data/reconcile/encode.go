package reconcile

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"photostore/internal/base/buffer"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/stripecode"
	"photostore/internal/cluster/wire"
)

// The encoder is a job of the reconciler, so that it shares the memory, the window and the operator's cap of backfill.
// One step takes a claim from the leader through these stages:
//
//  1. A view shows that the members are in the coding queue, and gives the stripes their generation. The fragments of
//     an attempt that fails are therefore never newer than the purge of a member, and the floor bounds their life (I4).
//  2. The members are read and checked against the index, from their replicas or their former stripes.
//  3. The parity is computed and verified, and every fragment becomes durable on the owner of its slot.
//  4. The commit releases the members' former storage. The index checks the queue and the acknowledgements again (I1).
//
// The encoder deletes nothing and keeps no state on disk, so it may stop anywhere.

const (
	// The delay after a claim that has failed doubles between these bounds. An empty claim takes the shorter.
	minEncodingRetryDelay = 250 * time.Millisecond
	maxEncodingRetryDelay = 10 * time.Second
	// A transition has no deadline, and all nodes work on it at once. While clients use the node, a claim therefore has
	// a fraction of a step's bytes, and a random pause of about busyPauseFactor times its duration follows it.
	// journal/stripe-encoder.md has the measurements.
	busyClaimDivisor = 4
	busyPauseFactor  = 6
	maxBusyPause     = 5 * time.Second
	// maxStripeIDDraws miss one of model.MaxSlotCount rotations with a probability below 0.4%.
	maxStripeIDDraws = 64
)

// FragmentWrite is one call of wire.MethodPutFragment. PutFragments sets Ack or Err.
type FragmentWrite struct {
	Address string
	Request wire.PutBlobRequest
	Payload *buffer.Buffer
	Ack     model.Ack
	Err     error
}

// EncoderServices are the calls that only the encoder makes.
type EncoderServices interface {
	// ClaimStripes calls wire.MethodClaimStripes on the leader.
	ClaimStripes(ctx context.Context, request *wire.ClaimStripesRequest) (*wire.StripeClaim, error)
	// PutFragments returns when all writes have ended.
	PutFragments(ctx context.Context, writes []*FragmentWrite)
	// CommitAll commits independent commands, each of which may fail by itself.
	CommitAll(ctx context.Context, commands []indexcmd.Command) ([]indexcmd.CommandResult, error)
}

type encodingState struct {
	// hasWork is from the last heartbeat. hasLease means that the leader has not been told of the last claim's end.
	hasWork, hasLease bool
	// hasTurn follows a step of backfill, which would otherwise take all of the operator's cap.
	hasTurn         bool
	unreadableBlobs []model.BlobID
	retryAt         time.Time
	backoff         wait.Backoff
	hasFailed       bool
}

// newStripe is a stripe of a claim on its way to the index.
type newStripe struct {
	members []model.BlobRef
	// formerStripes and reads have an element for each member. The stripe is nil for one that has replicas.
	formerStripes []*model.Stripe
	reads         []*pull
	// buffers is indexed by shard, and begins with the destinations of reads.
	buffers []*buffer.Buffer
	stripe  *model.Stripe
	writes  []*FragmentWrite
}

// observeCodingWork spreads the first claims of the nodes that clients use, which all learn of new work at once.
func (r *Reconciler) observeCodingWork(hasWork bool) {
	e := &r.encoding
	if hasWork && !e.hasWork && !r.Clock().Before(e.retryAt) && r.window.hasClients() {
		e.retryAt = r.Clock().Add(r.drawDelay(maxBusyPause))
	}
	e.hasWork = hasWork
}

// getClaimTime returns when the node may take new work. Repair goes first.
func (r *Reconciler) getClaimTime() time.Time {
	e := &r.encoding
	isRepairing := func(task *backfillTask) bool { return task.getPriority() == 0 }
	switch {
	case r.Encoder == nil || !e.hasWork || r.settings.BackgroundPaused || !r.settings.CollectionEnabled ||
		r.assignment.Node.State != ring.NodeActive || slices.ContainsFunc(r.backfill.queue, isRepairing):
		return dueNever
	case e.hasTurn || e.retryAt.After(r.getCopyTime()):
		return e.retryAt
	}
	return r.getCopyTime()
}

func (r *Reconciler) getEncodingDueTime() time.Time {
	if r.encoding.hasLease {
		return dueNow
	}
	return r.getClaimTime()
}

// encodeStripes has its own delay after a failure, which must not hold up repair and collection.
func (r *Reconciler) encodeStripes(ctx context.Context) error {
	e, start := &r.encoding, r.Clock()
	request := &wire.ClaimStripesRequest{Node: r.assignment.Node.ID, UnreadableBlobs: e.unreadableBlobs}
	hasClients := false
	if !start.Before(r.getClaimTime()) {
		request.MaxBytes, e.hasTurn = r.getStepBytes(), false
		if _, hasClients = r.window.beginStep(); hasClients {
			request.MaxBytes = 1 + request.MaxBytes/busyClaimDivisor
		}
	}
	claim, err := r.Encoder.ClaimStripes(ctx, request)
	e.unreadableBlobs, e.hasLease = nil, err == nil && len(claim.Stripes) > 0
	committedCount := 0
	if e.hasLease {
		committedCount, err = r.encodeClaim(ctx, claim, start)
	}
	if err != nil && ctx.Err() == nil {
		if r.metrics.failedClaims.Inc(); !e.hasFailed {
			r.Logger.Warn("erasure coding failed and will be retried", "error", err)
		}
	}
	switch e.hasFailed = err != nil; {
	case committedCount > 0:
		if e.backoff.Reset(); hasClients {
			pause := min(busyPauseFactor*r.Clock().Sub(start), maxBusyPause)
			e.retryAt = r.Clock().Add(pause/2 + r.drawDelay(pause))
		}
	case err != nil:
		delay := e.backoff.Advance(minEncodingRetryDelay, maxEncodingRetryDelay)
		e.retryAt = r.Clock().Add(delay/2 + r.drawDelay(delay/2))
	case request.MaxBytes > 0:
		e.retryAt = r.Clock().Add(minEncodingRetryDelay)
	}
	return nil
}

// encodeClaim returns the number of stripes that it has committed, and the first failure.
func (r *Reconciler) encodeClaim(ctx context.Context, claim *wire.StripeClaim, start time.Time) (int, error) {
	stripes, generation, err := r.checkClaim(ctx, claim)
	if err != nil || len(stripes) == 0 {
		return 0, err
	}
	defer func() {
		for _, next := range stripes {
			for _, content := range next.buffers {
				content.Release()
			}
		}
	}()
	partitions := listSlots(claim.Group, claim.Code)
	for _, next := range stripes {
		for index := range next.members {
			partitions = append(partitions, r.getPartitionID(next.getSource(index).ID))
		}
	}
	pages, epoch, err := r.readPartitions(ctx, partitions, false)
	if err != nil {
		return 0, err
	}
	movedBytes := r.readMembers(ctx, stripes, pages)
	var writes []*FragmentWrite
	for _, next := range stripes {
		readErr := r.removeUnreadableMembers(next)
		if err = cmp.Or(err, readErr); len(next.members) > 0 {
			id := r.drawStripeID(generation, claim, next.members, pages)
			err = cmp.Or(err, next.encodeFragments(id, claim.Code, pages))
		}
		writes = append(writes, next.writes...)
	}
	r.Encoder.PutFragments(ctx, writes)
	for _, write := range writes {
		movedBytes += int64(write.Payload.Len())
	}
	r.backfill.rateCap.ChargeBytes(start, movedBytes, r.settings.BackgroundBytesPerSecond)
	committedCount, commitErr := r.commitStripes(ctx, stripes, epoch)
	return committedCount, cmp.Or(err, commitErr)
}

// drawStripeID returns a random ID. It decides in which slots a stripe with few members lies, so if a node has several
// slots of the group, the result is the one of maxStripeIDDraws that gives the stripe the most owners.
func (r *Reconciler) drawStripeID(
	generation model.Generation, claim *wire.StripeClaim, members []model.BlobRef, pages partitionPages,
) (best model.BlobID) {
	bestCount := -1
	for draw := 0; draw < maxStripeIDDraws && bestCount < len(members)+int(claim.Code.ParityCount); draw++ {
		var random [8]byte
		binary.BigEndian.PutUint64(random[:], r.Random.Uint64())
		draft := &model.Stripe{
			ID: model.NewStripeID(generation, claim.Group, random), Code: claim.Code, Members: members,
			ParityCRCs: make([]uint32, claim.Code.ParityCount),
		}
		owners := map[model.NodeID]bool{}
		for fragment := range draft.Fragments() {
			for _, owner := range pages[fragment.ID.Partition(1)].Record.Owners {
				owners[owner.Node] = true
			}
		}
		if len(owners) > bestCount {
			best, bestCount = draft.ID, len(owners)
		}
	}
	return best
}

// checkClaim returns the stripes whose members are all still queued as the leader saw them, and that view's generation.
func (r *Reconciler) checkClaim(
	ctx context.Context, claim *wire.StripeClaim,
) (stripes []*newStripe, _ model.Generation, _ error) {
	queries := []indexquery.Query{{}}
	for _, member := range slices.Concat(claim.Stripes...) {
		queries[0].Stripes = append(queries[0].Stripes, member.Blob.ID)
		queries = append(queries, indexquery.Query{Coding: &indexquery.CodingQuery{From: member.Blob, Limit: 1}})
	}
	v, err := r.readView(ctx, queries)
	if err != nil {
		return nil, 0, err
	}
	formerStripes, results := v.results[0].Stripes, v.results[1:]
	for _, members := range claim.Stripes {
		next := &newStripe{formerStripes: formerStripes[:len(members)]}
		for index, member := range members {
			queued := results[index].Coding.Blobs
			// A blob that has just got a stripe with much padding is queued again, and waits for a good one.
			if len(queued) == 1 && queued[0].Blob == member.Blob &&
				(queued[0].Reason != indexquery.ReasonPadding || queued[0] == member) {
				next.members = append(next.members, member.Blob)
			}
		}
		if len(next.members) == len(members) {
			stripes = append(stripes, next)
		}
		formerStripes, results = formerStripes[len(members):], results[len(members):]
	}
	return stripes, v.state.Generation, nil
}

// getSource returns the member, or the fragment that holds it.
func (s *newStripe) getSource(index int) model.BlobRef {
	if former := s.formerStripes[index]; former != nil {
		return former.GetFragment(former.FindMember(s.members[index].ID))
	}
	return s.members[index]
}

// readMembers fills the reads of the stripes, and returns the bytes that it has fetched.
func (r *Reconciler) readMembers(ctx context.Context, stripes []*newStripe, pages partitionPages) (readBytes int64) {
	var pulls []*pull
	var formerStripes []*model.Stripe
	for _, next := range stripes {
		shardSize := (&model.Stripe{Members: next.members}).GetShardSize()
		for index := range next.members {
			source := next.getSource(index)
			read := r.newRead(source, shardSize, pages[r.getPartitionID(source.ID)])
			if source.ID.IsFragment() {
				read.takeDownSources()
			}
			next.reads, next.buffers = append(next.reads, read), append(next.buffers, read.destination)
		}
		pulls, formerStripes = append(pulls, next.reads...), append(formerStripes, next.formerStripes...)
	}
	r.transferBlobs(ctx, pulls)
	var reconstructions []*reconstruction
	for index, read := range pulls {
		if read.isStored {
			readBytes += int64(read.ref.Size)
		} else if read.needsReconstruction() {
			accept := func(content []byte) { read.isStored = copy(read.destination.Bytes, content) > 0 }
			reconstructions = append(reconstructions, newReconstruction(read, formerStripes[index], accept))
		}
	}
	return readBytes + r.reconstructFragments(ctx, reconstructions, false)
}

// removeUnreadableMembers returns the failure of one of them, or nil.
//
// The members of a rewrite go on without the unreadable ones, because they may have a single copy, and most of their
// neighbours in the queue may be lost. Any other stripe loses all its members, and is planned again.
func (r *Reconciler) removeUnreadableMembers(next *newStripe) (err error) {
	hasBusySource := false
	for index, read := range slices.Backward(next.reads) {
		if read.isStored {
			continue
		}
		member := next.members[index].ID
		if err = fmt.Errorf("read blob %s: %w", member, read.getFailure()); !read.hasBusySource {
			r.encoding.unreadableBlobs = append(r.encoding.unreadableBlobs, member)
		}
		hasBusySource = hasBusySource || read.hasBusySource
		read.destination.Release()
		next.members = slices.Delete(next.members, index, index+1)
		next.reads = slices.Delete(next.reads, index, index+1)
		next.formerStripes = slices.Delete(next.formerStripes, index, index+1)
		next.buffers = slices.Delete(next.buffers, index, index+1)
	}
	isRewrite := slices.ContainsFunc(next.formerStripes, func(former *model.Stripe) bool { return former != nil })
	if err != nil && (hasBusySource || !isRewrite) {
		next.members = nil
	}
	return err
}

// encodeFragments sets the stripe and its writes, unless it returns an error.
func (s *newStripe) encodeFragments(id model.BlobID, code model.StripeCode, pages partitionPages) error {
	shards, shardSize := make([][]byte, code.GetSlotCount()), int((&model.Stripe{Members: s.members}).GetShardSize())
	for shard := range shards {
		if shard == len(s.buffers) {
			s.buffers = append(s.buffers, buffer.Get(shardSize))
		}
		shards[shard] = s.buffers[shard].Bytes[:shardSize]
	}
	stripe, err := stripecode.EncodeInPlace(id, code, s.members, shards)
	if err != nil {
		return err
	}
	var writes []*FragmentWrite
	for shard, content := range shards {
		fragment := stripe.GetFragment(shard)
		if fragment.Size == 0 {
			continue
		}
		owner := findSlotOwner(pages[fragment.ID.Partition(1)])
		if owner == nil {
			return fmt.Errorf("a slot of stripe group %d has no owner", id.GetGroup())
		}
		label := stripecode.EncodeLabel(stripe, s.getMemberLabel(shard))
		s.buffers[shard].Bytes = content
		writes = append(writes, &FragmentWrite{
			Address: owner.Address, Payload: s.buffers[shard],
			Request: wire.PutBlobRequest{
				DiskID: owner.Disk, ID: fragment.ID, CRC: fragment.CRC,
				Bucket: label.Bucket, Key: label.Key, Descriptor: label.Descriptor,
			},
		})
	}
	s.stripe, s.writes = stripe, writes
	return nil
}

func findSlotOwner(page *indexquery.PartitionPage) *ring.Node {
	for _, holder := range page.Holders {
		if page.Record.FindOwner(holder.ID) != nil {
			return holder
		}
	}
	return nil
}

// getMemberLabel returns zero for parity, and for a member whose label is unknown.
func (s *newStripe) getMemberLabel(shard int) stripecode.Label {
	switch {
	case shard >= len(s.reads):
		return stripecode.Label{}
	case s.formerStripes[shard] == nil:
		return s.reads[shard].label
	}
	_, label, _ := stripecode.DecodeLabel(s.reads[shard].label) // It is zero after an error.
	return label
}

// commitStripes commits those whose fragments are all acknowledged. It returns their number and the first failure.
func (r *Reconciler) commitStripes(
	ctx context.Context, stripes []*newStripe, epoch model.Epoch,
) (committedCount int, err error) {
	var commands []indexcmd.Command
	for _, next := range stripes {
		placement := indexcmd.PlacementProof{Epoch: epoch}
		for _, write := range next.writes {
			if write.Err == nil {
				placement.Acks = append(placement.Acks, write.Ack)
			} else if err == nil {
				err = fmt.Errorf("write fragment %s to %s: %w", write.Request.ID, write.Address, write.Err)
			}
		}
		if next.stripe != nil && len(placement.Acks) == len(next.writes) {
			commands = append(commands,
				indexcmd.Command{AddStripe: &indexcmd.AddStripe{Stripe: *next.stripe, Placement: placement}})
		}
	}
	if len(commands) == 0 {
		return 0, err
	}
	results, commitErr := r.Encoder.CommitAll(ctx, commands)
	for index, result := range results {
		if result.Error == nil {
			committedCount++
			for _, member := range commands[index].AddStripe.Stripe.Members {
				r.metrics.encodedBytes.Add(float64(member.Size))
			}
		} else if result.Error.Code != model.CodePreconditionFailed { // A member was deleted meanwhile.
			commitErr = result.Error
		}
	}
	if commitErr != nil {
		err = cmp.Or(err, fmt.Errorf("commit a stripe: %w", commitErr))
	}
	return committedCount, err
}
