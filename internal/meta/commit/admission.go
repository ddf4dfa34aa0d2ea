package commit

// Only a segment frees the pages of a tail file, and a segment needs commits of its own. So the leader proposes an
// entry only while the log nodes have room for it. journal/log-backpressure.md has the alternatives.
//
//   - Clients may fill clientShare of each file. Their further batches wait, in the order of their arrival.
//   - The leader's maintenance may fill maintenanceShare.
//   - The remainder takes elections, changes of the nodes, segments and the commands of an operator. They never wait,
//     and a file exceeds its limit for them if it must.

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

const (
	clientShare      = 0.75
	maintenanceShare = 0.875
	// reclaimShare of a file that cannot grow ends all maintenance, so that elections still find room.
	reclaimShare = 0.9375
	// admissionTimeout lets a client get the refusal before its own timeout.
	admissionTimeout = 1500 * time.Millisecond
	// maxOperatorBatchBytes excludes the bulk commands of an operator's tools from the remainder.
	maxOperatorBatchBytes = 4 << 10
	// reclaimInterval separates the batches of maintenance beyond maintenanceShare.
	reclaimInterval = 5 * time.Second
)

var errLogFull error = model.Errorf(model.CodeUnavailable,
	"the recovery log is full until the data nodes store its next segment; 'photostore status' names the nodes "+
		"that are down or have a full disk")

// admission lets a commit that has room avoid the mutex.
type admission struct {
	// pendingBytes sums the clients' batches that are admitted and not answered. No tail file reports them yet.
	pendingBytes atomic.Int64
	// roomBytes is the pendingBytes for which every tail file has room. It is negative while a batch waits.
	roomBytes atomic.Int64

	// The other fields belong to Core.mutex.
	queue []queuedCommit
	// usage is the result of GetTailUsage.
	usage       TailUsage
	reclaimedAt time.Time
}

type queuedCommit struct {
	sizeBytes int64
	deadline  time.Time
	done      func(error)
}

// TailUsage describes the fullest tail file among those that know the newest segment which a stored frame names.
type TailUsage struct {
	// SegmentEnd is the last index of that segment, or zero.
	SegmentEnd uint64
	// UncoveredShare is that of wire.TailState.
	UncoveredShare float64
}

// NeedsSegmentAfter reports whether the entries after the segment that ends at segmentEnd are filling a tail file.
func (u TailUsage) NeedsSegmentAfter(segmentEnd uint64) bool {
	return u.SegmentEnd == segmentEnd && u.UncoveredShare >= wire.FillingShare
}

// tailReport is from a log node's last answer.
type tailReport struct {
	TailUsage
	epoch recoverylog.Epoch
	// space is nil for an earlier release, which overwrites its frames.
	space *wire.TailSpace
}

// recordReport takes the state of a file whose greatest frame is newest, which may be nil.
func (w *frameWriter) recordReport(newest *recoverylog.FrameHeader, state *wire.TailState) {
	if w != nil && newest != nil {
		usage := TailUsage{newest.NewestSegment.Last.Index, state.UncoveredShare}
		w.reports[state.Tail] = tailReport{usage, newest.Epoch, state.Space}
	}
}

// exchangeSpace returns a Network for appends, which tells each file what it may drop, and records its answer.
func (w *frameWriter) exchangeSpace(network Network) Network {
	return func(call Call) {
		request, done := call.Request.(*wire.AppendFrameRequest), call.Done
		request.CoveredIndex = w.namedEnd
		call.Done = func(response any, err error) {
			if err == nil {
				w.recordReport(&request.Frame.Header, response.(*wire.TailState))
			}
			done(response, err)
		}
		network(call)
	}
}

// isCurrent is false for a file that will drop frames when it gets the next one.
func (w *frameWriter) isCurrent(report tailReport) bool {
	return report.epoch == w.epoch && report.SegmentEnd >= w.namedEnd
}

// computeRoomBytes counts half of the free bytes, because a frame needs consecutive pages on one side of the live ones.
func computeRoomBytes(space *wire.TailSpace, share float64) int64 {
	return (int64(share*float64(space.SizeBytes)) - space.UsedBytes) / 2
}

// hasRoom reports whether every working file that can grow satisfies fits, and also a write quorum of all files.
// The former would exceed its limit, whereas a file on a full disk refuses the frame and leaves it to the others.
func (l *leadership) hasRoom(fits func(tailReport) bool) bool {
	if l == nil || l.writer == nil {
		return true
	}
	w := l.writer
	set := w.getReceivers(l.core.getLogNodes(), w.stored.Index)
	var refusing []recoverylog.Node
	for _, node := range set.Nodes {
		switch report := w.reports[node.Tail]; {
		case report.space == nil || fits(report):
		case report.space.IsDiskFull:
			refusing = append(refusing, node)
		case w.isCurrent(report) && l.sender.isNotFailing(node):
			return false
		}
	}
	return len(refusing) == 0 || set.IsWriteQuorum(func(node recoverylog.Node) bool {
		return l.sender.isNotFailing(node) && !slices.Contains(refusing, node)
	})
}

func (l *leadership) hasRoomForBatch(sizeBytes, pendingBytes int64) bool {
	return l.hasRoom(func(report tailReport) bool {
		// No segment is due that would free more, so a batch of any size must pass.
		isAlone := pendingBytes == 0 && report.UncoveredShare < wire.FillingShare && !report.space.IsDiskFull
		return isAlone || pendingBytes+sizeBytes <= computeRoomBytes(report.space, clientShare)
	})
}

// isExempt reports whether request may use the part of the files that is closed to clients.
func isExempt(request *wire.CommitRequest) bool {
	return request.IsInternal || request.AcceptsPending ||
		(request.Operator != "" && len(request.Batch) <= maxOperatorBatchBytes)
}

// isNodeReport reports whether command tells what a data node's disk holds. Its batch is exempt too, because the
// status, the repair and a restore depend on it.
func isNodeReport(command indexcmd.Command) bool {
	change := command.MapChange
	return command.AddDataKey != nil || (change != nil && (change.Confirm != nil || change.Loss != nil))
}

// HasNodeCommand reports whether request may be from a data node, and has a command that satisfies matches.
// It decodes no batch with a client's command, since a data node sends none.
func HasNodeCommand(request *wire.CommitRequest, matches func(indexcmd.Command) bool) bool {
	if request.ClientTime != 0 || request.IsInternal {
		return false
	}
	var batch indexcmd.Batch
	return codec.Unmarshal(request.Batch, &batch) == nil && slices.ContainsFunc(batch.Commands, matches)
}

// tryAdmit reports whether the batch may be proposed at once. The caller then calls releaseRoom.
func (a *admission) tryAdmit(sizeBytes int64) bool {
	if a.pendingBytes.Add(sizeBytes) <= a.roomBytes.Load() {
		return true
	}
	a.pendingBytes.Add(-sizeBytes)
	return false
}

// waitForRoom calls done with nil once the batch may be proposed. The caller then calls releaseRoom.
func (c *Core) waitForRoom(sizeBytes int64, done func(error)) {
	deadline := c.config.ReadClock().Add(admissionTimeout)
	c.update(func() { c.admission.queue = append(c.admission.queue, queuedCommit{sizeBytes, deadline, done}) })
}

func (c *Core) releaseRoom(sizeBytes int64) {
	if c.admission.pendingBytes.Add(-sizeBytes); c.admission.roomBytes.Load() < 0 {
		c.Tick()
	}
}

// advanceAdmission precedes the answers to the commits, so roomBytes has their bytes before pendingBytes loses them.
func (c *Core) advanceAdmission() {
	a, l := &c.admission, c.leadership
	for len(a.queue) > 0 {
		next := a.queue[0]
		var err error
		if l.hasRoomForBatch(next.sizeBytes, a.pendingBytes.Load()) {
			a.pendingBytes.Add(next.sizeBytes)
		} else if err = errLogFull; c.config.ReadClock().Before(next.deadline) {
			break
		}
		a.queue = slices.Delete(a.queue, 0, 1)
		c.runAfterUnlock(func() { next.done(err) })
	}
	roomBytes, usage := l.measureTails()
	if len(a.queue) > 0 {
		roomBytes = -1
	}
	a.roomBytes.Store(roomBytes)
	wasFilling := a.usage.NeedsSegmentAfter(usage.SegmentEnd)
	if a.usage = usage; usage.UncoveredShare >= wire.FillingShare && !wasFilling && c.config.RequestSegment != nil {
		c.runAfterUnlock(c.config.RequestSegment)
	}
}

// measureTails returns admission.roomBytes, as if no batch waited, and admission.usage.
func (l *leadership) measureTails() (roomBytes int64, usage TailUsage) {
	if roomBytes = math.MaxInt64; l == nil || l.writer == nil {
		return roomBytes, usage
	}
	w := l.writer
	usage.SegmentEnd = w.namedEnd
	for _, node := range w.getReceivers(l.core.getLogNodes(), w.stored.Index).Nodes {
		report := w.reports[node.Tail]
		if w.isCurrent(report) {
			usage.UncoveredShare = max(usage.UncoveredShare, report.UncoveredShare)
		}
		if report.space != nil && (w.isCurrent(report) || report.space.IsDiskFull) {
			roomBytes = min(roomBytes, max(0, computeRoomBytes(report.space, clientShare)))
		}
	}
	return roomBytes, usage
}

// announceSegment asks for a frame that names a new segment, because the clients may wait for the room that it frees.
func (l *leadership) announceSegment() {
	c, w := l.core, l.writer
	if w != nil && w.cursor == w.stored && l.sender.current == nil &&
		(c.admission.usage.UncoveredShare >= wire.FillingShare || len(c.admission.queue) > 0) &&
		c.config.Index.GetNewestSegment(model.LogIndex(w.stored.Index)).Last.Index > w.namedEnd {
		w.needsFrame = true
	}
}

// GetTailUsage returns the zero value unless this member leads.
func (c *Core) GetTailUsage() (usage TailUsage) {
	c.runLocked(func() { usage = c.admission.usage })
	return usage
}

// IsLogFull reports whether a client's batch of one page would have to wait.
func (c *Core) IsLogFull() (isFull bool) {
	const pageBytes = 4 << 10
	c.runLocked(func() { isFull = !c.leadership.hasRoomForBatch(pageBytes, 0) || c.leadership.lacksQuorumForSpace() })
	return isFull
}

// lacksQuorumForSpace needs no report, which a new leader does not get from a file that refuses its first frame.
func (l *leadership) lacksQuorumForSpace() bool {
	if l == nil {
		return false
	}
	set := l.core.getLogNodes().Current
	return slices.ContainsFunc(set.Nodes, l.sender.isFull) && !set.IsWriteQuorum(l.sender.isNotFailing)
}

// AdmitMaintenance reports whether the leader may propose a batch of its periodic commands.
//
// Collection depends on them, and may be what frees the space for a segment. So a few continue while a disk is full.
func (c *Core) AdmitMaintenance() (isAdmitted bool) {
	if c.CheckWriteQuorum() != nil {
		return false
	}
	c.runLocked(func() {
		isAdmitted = c.leadership.hasRoom(
			func(report tailReport) bool { return computeRoomBytes(report.space, maintenanceShare) > 0 })
		now := c.config.ReadClock()
		if isAdmitted || now.Sub(c.admission.reclaimedAt) < reclaimInterval || !c.leadership.hasRoom(
			func(report tailReport) bool {
				return !report.space.IsDiskFull || computeRoomBytes(report.space, reclaimShare) > 0
			}) {
			return
		}
		for node := range c.config.Index.GetMap().Nodes() {
			if node.Health.IsFull {
				isAdmitted, c.admission.reclaimedAt = true, now
			}
		}
	})
	return isAdmitted
}
