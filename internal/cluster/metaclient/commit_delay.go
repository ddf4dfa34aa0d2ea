package metaclient

import (
	"slices"
	"sort"
	"sync"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// This file keeps invariant I6 when a proxy hides that a client has left.
//
// Goal: if a client waits longer than MaxUndetectedDelay and then gives up, its mutation undoes no
// request that was sent afterwards. Call DelayStart + MaxUndetectedDelay the mutation's deadline.
//
//  1. Until its deadline, a command is sent with the newest known log index, and again after a conflict.
//  2. After it, the command is sent with the log index that was known at the deadline. Every later
//     request commits above that index, so the index reports a conflict. That is final unless the
//     leader finds that no later request caused it. See package arrivals.
//  3. Commands of one batch do not conflict with each other, so they are sent in the order of their
//     deadlines. One that arrived after the deadline of a command behind it waits for the next batch.
//  4. A request that reached this client before the deadline is not a later one. If only such requests
//     have changed the key, the command's log index moves past them. See ownWrites. Unlike the
//     leader's records, that knowledge outlasts an election. Nor is a request that precedes the command
//     on its connection a later one, whenever it was read.
//  5. After a final conflict, a PUT of several blobs asks to take effect before the request that overtook it.
//
// Example: PUT A arrives at 0 ms and its replicas stall. The client gives up at 500 ms, and its DELETE
// commits at log index 90. A is ready at 1,000 ms. At 250 ms the gateway knew index 80, so A carries
// 80, conflicts with 90, and gets 503. Without the DELETE it commits.

// MaxUndetectedDelay is how long the store may delay a mutation and still assume that its client waits.
const MaxUndetectedDelay = 250 * time.Millisecond

const (
	// historyResolution is the shortest interval that indexHistory distinguishes. A sample of age A
	// may be dropped if another precedes it by less than A / historyAgeDivisor.
	historyResolution = 10 * time.Millisecond
	historyAgeDivisor = 1024
	// maxHistorySamples holds years at that resolution.
	maxHistorySamples = 1 << 15
	// ownWritesPerGeneration bounds ownWrites to twice that many keys.
	ownWritesPerGeneration = 4096
)

// logPosition is a log index in one lineage.
type logPosition struct {
	lineage model.Lineage
	index   model.LogIndex
}

type indexSample struct {
	observedAt time.Time
	logPosition
}

// indexHistory remembers which log index the client knew at each time.
type indexHistory struct {
	mutex   sync.Mutex
	samples []indexSample
}

// recordPosition takes positions and times that never decrease.
func (h *indexHistory) recordPosition(position logPosition, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	count := len(h.samples)
	switch {
	case count > 0 && h.samples[count-1].logPosition == position:
		return
	case count > 1 && now.Sub(h.samples[count-2].observedAt) < historyResolution:
		h.samples = h.samples[:count-1]
	case count >= maxHistorySamples:
		h.dropOldSamples(now)
	}
	h.samples = append(h.samples, indexSample{now, position})
}

func (h *indexHistory) dropOldSamples(now time.Time) {
	kept := h.samples[:1]
	for _, sample := range h.samples[1:] {
		if sample.observedAt.Sub(kept[len(kept)-1].observedAt) >= now.Sub(sample.observedAt)/historyAgeDivisor {
			kept = append(kept, sample)
		}
	}
	h.samples = kept
}

// findPosition returns a position that was known at instant. Before the first, it is index zero.
func (h *indexHistory) findPosition(instant time.Time) logPosition {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	count := sort.Search(len(h.samples), func(i int) bool { return h.samples[i].observedAt.After(instant) })
	switch {
	case count > 0:
		return h.samples[count-1].logPosition
	case len(h.samples) > 0:
		return logPosition{lineage: h.samples[0].lineage}
	}
	return logPosition{}
}

// findKnownIndex returns the log index that was known at instant, or zero if that is not in the lineage of newest.
func (c *Core) findKnownIndex(instant time.Time, newest *indexquery.State) model.LogIndex {
	if known := c.history.findPosition(instant); known.lineage == newest.Lineage {
		return min(newest.Index, known.index)
	}
	return 0
}

// writeSpan says that all changes to a part, or to a key and its bucket, after log index from, up to and including
// to, were made by requests that had arrived by lastArrival.
type writeSpan struct {
	lineage     model.Lineage
	from, to    model.LogIndex
	lastArrival time.Time
	// lastOtherArrival is lastArrival without the requests of the connection that made the last change.
	connectionID     uint64
	lastOtherArrival time.Time
}

// getLastArrival may leave out the requests of connectionID, unless that is zero.
func (s writeSpan) getLastArrival(connectionID uint64) time.Time {
	if connectionID != 0 && connectionID == s.connectionID {
		return s.lastOtherArrival
	}
	return s.lastArrival
}

// ownWrites has the last writeSpan of the keys that this client has changed recently. Without it, the
// commands for a hot key that wait for a slow batch would all conflict with that batch.
type ownWrites struct {
	mutex             sync.Mutex
	current, previous map[spanKey]writeSpan
}

// spanKey is an object's key, or one part of a multipart upload.
type spanKey struct {
	object     indexcmd.ObjectKey
	upload     model.UploadID
	partNumber int
}

// getSpanKey returns the key or part that command changes, or else the zero value. hasSpan means that its only
// conflicts are changes to that key or part, and to its bucket.
func getSpanKey(command *indexcmd.Command) (_ spanKey, hasSpan bool) {
	if put := command.PutPart; put != nil {
		return spanKey{upload: put.Upload.ID, partNumber: put.Part.Number}, true
	}
	key, hasKey := command.GetObjectKey()
	return spanKey{object: key}, hasKey && command.CompleteUpload == nil && !command.IsBackdated
}

// recordBatch takes the results of proposals, which were applied at position.
func (w *ownWrites) recordBatch(proposals []*Proposal, results []indexcmd.CommandResult, position logPosition) {
	// A command without a key may have changed a bucket, so its arrival counts under the zero key.
	arrivals := make(map[spanKey]time.Time, len(proposals))
	commandCounts := make(map[spanKey]int, len(proposals))
	for _, sent := range proposals {
		key, _ := getSpanKey(&sent.command)
		arrivals[key] = selectLater(arrivals[key], sent.timing.ArrivedAt)
		commandCounts[key]++
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for i, sent := range proposals {
		key, hasKey := getSpanKey(&sent.command)
		if !hasKey || results[i].Error != nil || !sent.hasDeadline() {
			continue
		}
		// The command's success shows that nothing else changed the key after its known index, or with a
		// claim, no request that arrived after its cutoff.
		lastOtherArrival := arrivals[spanKey{}]
		if sent.conflictReading != nil {
			lastOtherArrival = selectLater(lastOtherArrival, sent.cutoff)
		}
		lastArrival := selectLater(arrivals[key], lastOtherArrival)
		if commandCounts[key] > 1 {
			lastOtherArrival = lastArrival
		}
		span := writeSpan{
			lineage: position.lineage, from: sent.knownIndex, to: position.index, lastArrival: lastArrival,
			connectionID: sent.timing.ConnectionID, lastOtherArrival: lastOtherArrival,
		}
		earlier, hasEarlier := w.findSpan(key)
		if hasEarlier && earlier.lineage == span.lineage && earlier.to >= span.from {
			span.from = min(span.from, earlier.from)
			span.lastArrival = selectLater(span.lastArrival, earlier.lastArrival)
			span.lastOtherArrival = selectLater(span.lastOtherArrival, earlier.getLastArrival(span.connectionID))
		}
		if w.current == nil || len(w.current) >= ownWritesPerGeneration {
			w.previous, w.current = w.current, map[spanKey]writeSpan{}
		}
		w.current[key] = span
	}
}

func selectLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}

func (w *ownWrites) findSpan(key spanKey) (writeSpan, bool) {
	if span, isCurrent := w.current[key]; isCurrent {
		return span, true
	}
	span, isPrevious := w.previous[key]
	return span, isPrevious
}

// skipEarlierRequests returns known, the position at the deadline of delayed, moved past the changes
// by requests that had arrived by that deadline.
func (w *ownWrites) skipEarlierRequests(delayed *Proposal, known logPosition) logPosition {
	key, hasKey := getSpanKey(&delayed.command)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	span, hasSpan := w.findSpan(key)
	isAdjacent := hasKey && hasSpan && span.lineage == known.lineage && span.from <= known.index
	span.lastArrival = span.getLastArrival(delayed.timing.ConnectionID)
	if isAdjacent && !span.lastArrival.After(delayed.getDeadline()) {
		known.index = max(known.index, span.to)
	}
	return known
}

func (p *Proposal) hasDeadline() bool { return !p.timing.DelayStart.IsZero() }

func (p *Proposal) getDeadline() time.Time { return p.timing.DelayStart.Add(MaxUndetectedDelay) }

// orderByDeadline returns the proposals that one batch may hold, in order, and those that must wait.
func orderByDeadline(proposals []*Proposal) (ordered, postponed []*Proposal) {
	slices.SortStableFunc(proposals, func(a, b *Proposal) int {
		return a.timing.DelayStart.Compare(b.timing.DelayStart)
	})
	for _, pending := range slices.Backward(proposals) {
		if len(ordered) > 0 && pending.timing.ArrivedAt.After(ordered[len(ordered)-1].getDeadline()) {
			postponed = append(postponed, pending)
		} else {
			ordered = append(ordered, pending)
		}
	}
	slices.Reverse(ordered)
	return ordered, postponed
}

// assignKnownIndex sets the log index and the cutoff with which pending is sent. newest was known before now.
func (c *Core) assignKnownIndex(pending *Proposal, newest *indexquery.State, now time.Time) error {
	pending.knownIndex, pending.cutoff = newest.Index, now
	pending.isDelayed = pending.hasDeadline() && now.After(pending.getDeadline())
	if !pending.isDelayed {
		return nil
	}
	atDeadline := c.history.findPosition(pending.getDeadline())
	pending.deadlineIndex = atDeadline.index
	known := c.ownWrites.skipEarlierRequests(pending, atDeadline)
	if known.lineage != newest.Lineage {
		return model.Errorf(model.CodeUnavailable, "the index was restored while the request was waiting")
	}
	pending.knownIndex, pending.cutoff = min(known.index, newest.Index), pending.getDeadline()
	return nil
}
