package dataclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"photostore/internal/base/buffer"
	"photostore/internal/base/hedge"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/stripecode"
)

const (
	defaultReconstructionBytes = 128 << 20
	// remoteQueueTime is how much shorter a queue in another zone must be for a reconstruction to prefer it.
	remoteQueueTime = 10 * time.Millisecond
	// A disk is a bottleneck if it delays a read by minBottleneckDelay, and that is bottleneckFactor times the queues
	// of the disks that could replace it. The factor exceeds the seeks of a reconstruction, so the load that they take
	// over ends before they are late themselves.
	minBottleneckDelay = maxDiskWait / 4
	bottleneckFactor   = 16
)

// stripeReader is what the reads of coded blobs share.
type stripeReader struct {
	source StripeSource
	// memory has memoryBytes. A read that needs more takes all of it.
	memory      *semaphore.Weighted
	memoryBytes int64
	// hedgeBudget pays for the fragments that are read because a node is late although it completes other calls.
	hedgeBudget                            hedge.Budget
	runner                                 hedge.Runner[*fragmentRead]
	directReads, decodedReads, relocations prometheus.Counter
}

func newStripeReader(config Config) *stripeReader {
	metrics := promauto.With(config.Metrics)
	reads := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "photostore_gateway_coded_reads_total",
		Help: "Reads of erasure-coded blobs, from their own fragment (direct) or from the others (decoded).",
	}, []string{"path"})
	memoryBytes := cmp.Or(config.ReconstructionBytes, defaultReconstructionBytes)
	return &stripeReader{
		source: config.Stripes, memory: semaphore.NewWeighted(memoryBytes), memoryBytes: memoryBytes,
		directReads: reads.WithLabelValues("direct"), decodedReads: reads.WithLabelValues("decoded"),
		relocations: metrics.NewCounter(prometheus.CounterOpts{
			Name: "photostore_gateway_blob_relocations_total",
			Help: "Blob reads that began again because the blob had entered a stripe.",
		}),
	}
}

// fragmentRead reads one shard from one holder of its slot. Its goroutine sets data and err.
type fragmentRead struct {
	shard int
	node  *ring.Node
	// cost orders the reads that have not started.
	cost time.Duration
	// startedAt and lateAt are values of Client.getTime.
	startedAt, lateAt time.Duration
	// isWrittenOff means that the plan does not count on the read, which may still succeed.
	isWrittenOff bool
	data         *buffer.Buffer
	err          error
}

// stripeRead is the hedge.Plan of one pass over the fragments of a stripe.
//
// It reads the blob's own fragment, which takes one seek. If no holder of that is left, it reads the same range of as
// many other shards as the code has data, and decodes it. That costs seven seeks with the code 7+5, so a holder that is
// about as busy as the others is waited for, apart from a small budget. One that is a bottleneck is written off. So is
// one that seems dead or hung, which is asked only if the others do not suffice.
type stripeRead struct {
	ctx          context.Context
	client       *Client
	placementMap *ring.Map
	read         *rangeRead
	stripe       *model.Stripe
	// target is the blob's shard.
	target int
	class  *sizeClass

	unasked, pending []*fragmentRead
	workers          sync.WaitGroup
	// pieces is indexed by shard, and is nil until the reconstruction begins. It still needs missingCount of them.
	pieces        []*buffer.Buffer
	missingCount  int
	reservedBytes int64
	lastErr       error
	// isRefused means that the blob's own disk is overloaded, and that the others are too busy to take its load.
	isRefused bool
}

func (c *Client) readFromStripe(
	ctx context.Context, placementMap *ring.Map, read *rangeRead, stripe *model.Stripe,
) (*buffer.Buffer, error) {
	ctx, cancel := context.WithCancel(ctx)
	plan := &stripeRead{
		ctx: ctx, client: c, placementMap: placementMap, read: read, stripe: stripe,
		target: stripe.FindMember(read.blob.ID), class: c.reads.getSizeClass(read.span.Length),
	}
	defer plan.releaseResources()
	defer cancel()
	plan.listHolders(plan.target)
	c.stripes.hedgeBudget.RecordRequest()
	winner, err := c.stripes.runner.Run(ctx, plan)
	if err != nil {
		return nil, describeRunError(ctx, err)
	}
	if winner.shard == plan.target {
		c.stripes.directReads.Inc()
		return winner.data, nil
	}
	return plan.decodeTarget()
}

func (s *stripeRead) releaseResources() {
	s.workers.Wait()
	for _, piece := range s.pieces {
		piece.Release()
	}
	if s.reservedBytes > 0 {
		s.client.stripes.memory.Release(s.reservedBytes)
	}
}

func (s *stripeRead) getRange() stripecode.Range {
	return stripecode.Range{Offset: s.read.span.Offset, Length: s.read.span.Length}
}

// listHolders adds a read for each holder of a shard's slot.
func (s *stripeRead) listHolders(shard int) {
	now := s.client.getTime()
	slot := s.placementMap.LocateBlob(s.stripe.GetFragment(shard).ID)
	holders, confirmedCount := s.placementMap.AppendReadOrder(nil, slot)
	for index, node := range holders {
		health := s.client.reads.getHealth(node.ID)
		// The random part spreads equal choices over the disks.
		cost := health.disk.estimateQueueTime(now) + time.Duration(s.client.random.DrawIndex(int(time.Millisecond)))
		if s.client.zone.IsRemote(node) {
			cost += remoteQueueTime
		}
		if index >= confirmedCount || health.isSuspect(now) || node.Health.IsSlow {
			cost += s.class.getLateDelay()
		}
		s.unasked = append(s.unasked, &fragmentRead{shard: shard, node: node, cost: cost})
	}
}

// isUnresponsive reports whether a node seems dead or hung, and not only busy.
func (s *stripeRead) isUnresponsive(node *ring.Node) bool {
	health, now := s.client.reads.getHealth(node.ID), s.client.getTime()
	return node.Health.IsDown || int64(now) < health.failedUntil.Load() ||
		s.client.domains.isSuspect(s.placementMap, node.ID) ||
		(health.lateCount.Load() > 0 && health.isSilentFor(now, hungFactor*s.class.getLateDelay()))
}

func (s *stripeRead) StartAttempts(reporter hedge.Reporter[*fragmentRead], isLate bool) (time.Duration, error) {
	if s.isRefused {
		return 0, s.lastErr
	}
	if isLate {
		s.writeOffLateReads()
	}
	startedCount, err := s.startDueReads(reporter)
	switch {
	case err != nil:
		return 0, err
	case startedCount > 0:
		return s.class.getLateDelay(), nil
	case len(s.pending) > 0:
		return s.class.getCheckInterval(), nil
	case s.lastErr == nil:
		return 0, fmt.Errorf("too few of its slots have a holder at epoch %d", s.placementMap.GetEpoch())
	}
	return 0, s.lastErr
}

// writeOffLateReads makes startDueReads replace the pending reads that it is worth replacing.
func (s *stripeRead) writeOffLateReads() {
	now := s.client.getTime()
	for _, pending := range s.pending {
		delay := max(now-pending.startedAt, s.estimateQueueTime(pending.node))
		if !pending.isWrittenOff && now >= pending.lateAt && s.allowHedge(pending, delay) {
			pending.isWrittenOff = true
		}
	}
}

// allowHedge reports whether other fragments may replace a late or refused read, and counts the hedge if so. Without
// the budget, the replacements would multiply the load of a saturated cluster. delay is the least that the read takes.
func (s *stripeRead) allowHedge(replaced *fragmentRead, delay time.Duration) bool {
	if !s.isUnresponsive(replaced.node) && !replaced.node.Health.IsSlow && !s.isBottleneck(replaced, delay) {
		budget := &s.client.stripes.hedgeBudget
		if !budget.AllowsHedge() {
			return false
		}
		budget.RecordHedge()
		for count := 1; replaced.shard == s.target && count < len(s.stripe.Members); count++ {
			budget.RecordHedge()
		}
	}
	s.client.reads.hedges.Inc()
	return true
}

func (s *stripeRead) estimateQueueTime(node *ring.Node) time.Duration {
	return s.client.reads.getHealth(node.ID).disk.estimateQueueTime(s.client.getTime())
}

// isBottleneck reports whether the shards on disks with far shorter queues than delay suffice without the read.
func (s *stripeRead) isBottleneck(replaced *fragmentRead, delay time.Duration) bool {
	if delay < minBottleneckDelay {
		return false
	}
	hasShortQueue := func(node *ring.Node) bool {
		return node.ID != replaced.node.ID && !s.isUnresponsive(node) &&
			bottleneckFactor*s.estimateQueueTime(node) <= delay
	}
	availableCount := 0
	for shard := range s.stripe.Code.GetSlotCount() {
		holders, _ := s.placementMap.AppendReadOrder(nil, s.placementMap.LocateBlob(s.stripe.GetFragment(shard).ID))
		isKnown := s.getRange().GetStoredLength(s.stripe, shard) == 0 || (s.pieces != nil && s.pieces[shard] != nil)
		if shard != s.target && (isKnown || slices.ContainsFunc(holders, hasShortQueue)) {
			availableCount++
		}
	}
	return availableCount >= int(s.stripe.Code.DataCount)
}

// isExpected reports whether the plan has the shard, or counts on a pending read of it.
func (s *stripeRead) isExpected(shard int) bool {
	return (s.pieces != nil && s.pieces[shard] != nil) || slices.ContainsFunc(s.pending,
		func(pending *fragmentRead) bool { return pending.shard == shard && !pending.isWrittenOff })
}

// countShortfall returns the number of further shards that a reconstruction must ask for.
func (s *stripeRead) countShortfall() int {
	shortfall := s.missingCount
	for shard, piece := range s.pieces {
		if piece == nil && shard != s.target && s.isExpected(shard) {
			shortfall--
		}
	}
	return shortfall
}

func (s *stripeRead) startDueReads(reporter hedge.Reporter[*fragmentRead]) (startedCount int, err error) {
	startBest := func(isEligible func(*fragmentRead) bool) bool {
		isStarted := s.startCheapestRead(reporter, isEligible)
		if isStarted {
			startedCount++
		}
		return isStarted
	}
	isResponsive := func(next *fragmentRead) bool { return !s.isExpected(next.shard) && !s.isUnresponsive(next.node) }
	if s.isExpected(s.target) ||
		startBest(func(next *fragmentRead) bool { return next.shard == s.target && isResponsive(next) }) {
		return startedCount, nil
	}
	if s.pieces == nil {
		if err := s.beginReconstruction(); err != nil || s.pieces == nil {
			return 0, err
		}
	}
	for range s.countShortfall() {
		startBest(isResponsive)
	}
	// The verdicts may be out of date, so every remaining holder is tried if nothing else can succeed.
	for s.countShortfall() > 0 && startBest(func(next *fragmentRead) bool { return !s.isExpected(next.shard) }) {
		s.pending[len(s.pending)-1].isWrittenOff = true
	}
	return startedCount, nil
}

// beginReconstruction leaves pieces nil if it would have to wait for memory while the blob's own fragment may arrive.
func (s *stripeRead) beginReconstruction() error {
	stripes, span := s.client.stripes, s.getRange()
	size := min(int64(span.Length)*int64(s.stripe.Code.DataCount), stripes.memoryBytes)
	if !stripes.memory.TryAcquire(size) {
		if len(s.pending) > 0 {
			return nil
		}
		ctx, cancel := context.WithDeadline(s.ctx, s.client.origin.Add(s.read.diskDeadline))
		defer cancel()
		if stripes.memory.Acquire(ctx, size) != nil {
			return model.Errorf(model.CodeOverloaded, "the gateway has no memory to decode another %d bytes", size)
		}
	}
	s.reservedBytes, s.missingCount = size, int(s.stripe.Code.DataCount)
	s.pieces = make([]*buffer.Buffer, s.stripe.Code.GetSlotCount())
	for shard := range s.pieces {
		if span.GetStoredLength(s.stripe, shard) == 0 {
			s.missingCount--
		} else if shard != s.target {
			s.listHolders(shard)
		}
	}
	return nil
}

// startCheapestRead reports whether an unasked read was eligible.
func (s *stripeRead) startCheapestRead(
	reporter hedge.Reporter[*fragmentRead], isEligible func(*fragmentRead) bool,
) bool {
	best := -1
	for index, next := range s.unasked {
		if (best < 0 || next.cost < s.unasked[best].cost) && isEligible(next) {
			best = index
		}
	}
	if best < 0 {
		return false
	}
	started, read := s.unasked[best], *s.read
	s.unasked, s.pending = slices.Delete(s.unasked, best, best+1), append(s.pending, started)
	started.startedAt = s.client.getTime()
	started.lateAt, read.blob = started.startedAt+s.class.getLateDelay(), s.stripe.GetFragment(started.shard)
	if started.shard != s.target {
		// No tag of this blob covers the other shards, so their holders verify them, and TLS protects them.
		length := s.getRange().GetStoredLength(s.stripe, started.shard)
		read.span = seal.Span{Offset: read.span.Offset, Length: length}
		read.contentLength, read.cipher, read.isDecodingInput = length, nil, true
	} else if read.cipher != nil {
		read.cipher = new(*read.cipher) // A cipher is not safe for concurrent use.
	}
	s.workers.Go(func() {
		started.data, started.err = s.client.readFromNode(s.ctx, s.placementMap, &read, started.node)
		reporter.Report(started)
	})
	return true
}

func (s *stripeRead) AcceptOutcome(ended *fragmentRead) bool {
	s.pending = slices.DeleteFunc(s.pending, func(pending *fragmentRead) bool { return pending == ended })
	switch {
	case ended.err == nil && ended.shard == s.target:
		return true
	case ended.err == nil && s.pieces[ended.shard] == nil:
		s.client.link.reads.recordTransfer(ended.data.Len())
		s.pieces[ended.shard], s.missingCount = ended.data, s.missingCount-1
		return s.missingCount == 0
	case ended.err == nil:
		ended.data.Release()
	case model.CodeOf(ended.err) == model.CodeOverloaded && ended.shard == s.target && s.pieces == nil:
		s.lastErr, s.isRefused = ended.err, !ended.isWrittenOff && !s.allowHedge(ended, maxDiskWait)
	case s.lastErr == nil || model.CodeOf(s.lastErr) != model.CodeOverloaded: // A busy holder outranks a dead one.
		s.lastErr = ended.err
	}
	return false
}

// decodeTarget returns the content, which the blob's own tags have verified (invariant I7).
func (s *stripeRead) decodeTarget() (*buffer.Buffer, error) {
	pieces := make([][]byte, len(s.pieces))
	for shard, piece := range s.pieces {
		if piece != nil {
			pieces[shard] = piece.Bytes
		}
	}
	decoded, err := stripecode.Decode(s.stripe, s.target, s.getRange(), pieces)
	if err != nil {
		return nil, err
	}
	data := buffer.Wrap(decoded)
	if err := s.read.extractContent(data); err != nil {
		return nil, fmt.Errorf("verify the decoded bytes: %w", err)
	}
	s.client.stripes.decodedReads.Inc()
	return data, nil
}
