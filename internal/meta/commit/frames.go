package commit

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
)

const (
	// maxFrameBytes bounds the entries of a frame, unless a single one is larger.
	maxFrameBytes = 2 << 20
	// idleFrameDelay lets the entries for which nobody waits on the leader share the frame of the next commit.
	idleFrameDelay = 50 * time.Millisecond
)

// frameWriter is a leader's position in one epoch.
type frameWriter struct {
	epoch recoverylog.Epoch
	// stored ends the last frame that a write quorum has synced, and cursor is where the next frame begins.
	//
	// They differ only while the log leaves a set that has lost its write quorum. The frames up to the change then go
	// to its remaining nodes, which tell a search of the change, and store nothing. After that, leftAt is the index
	// of the change, and the next set gets the same entries.
	stored, cursor model.EntryID
	leftAt         model.LogIndex
	// needsFrame asks for a frame even without entries. After it, a search needs only the present log nodes.
	needsFrame bool
	// dueAt is zero, or when the next frame starts although nobody waits for it.
	dueAt time.Time
	// hasBusyDisks is from the last answer to a frame. gatherUntil is zero unless the next frame is due.
	hasBusyDisks bool
	gatherUntil  time.Time
	// uploadSeenAt is when a commit other than a delete last waited for the start of a frame.
	uploadSeenAt time.Time
	// acknowledged holds the end of the newest frame that each node has synced for this writer.
	acknowledged map[recoverylog.TailID]uint64
	// namedEnd is the last index of the segment that the last stored frame names, or zero.
	namedEnd uint64
	reports  map[recoverylog.TailID]tailReport
}

func newFrameWriter(epoch recoverylog.Epoch, stored model.EntryID) *frameWriter {
	return &frameWriter{
		epoch: epoch, stored: stored, cursor: stored, acknowledged: map[recoverylog.TailID]uint64{},
		reports: map[recoverylog.TailID]tailReport{},
	}
}

// listRemainingSets returns the set that gets the frame which follows index, and then the later ones.
func (w *frameWriter) listRemainingSets(logNodes *indexcmd.LogNodes, index uint64) []indexcmd.LogNodeChange {
	return logNodes.ListChangesFrom(max(model.LogIndex(index), w.leftAt))
}

func (w *frameWriter) getReceivers(logNodes *indexcmd.LogNodes, index uint64) recoverylog.NodeSet {
	return w.listRemainingSets(logNodes, index)[0].Nodes
}

// isFrameDue is false while the unstored entries may wait for the frame of the next upload.
func (w *frameWriter) isFrameDue(c *Core) bool {
	now, delay := c.config.ReadClock(), idleFrameDelay
	expectsUpload := w.expectsUpload(now)
	if expectsUpload {
		delay = sharedFrameDelay
	}
	isAwaited := func(waiting waiter) bool { return uint64(waiting.index) > w.stored.Index }
	isUpload := func(waiting waiter) bool { return isAwaited(waiting) && waiting.isCommit && !waiting.isDelete }
	if slices.ContainsFunc(c.waiters, isUpload) {
		w.uploadSeenAt = now
		return true
	}
	if w.needsFrame || (!expectsUpload && slices.ContainsFunc(c.waiters, isAwaited)) {
		return true
	}
	w.dueAt = cmp.Or(w.dueAt, now.Add(delay))
	return !now.Before(w.dueAt)
}

// startFrame sends the applied entries after the last frame, unless one is in flight.
func (l *leadership) startFrame() {
	c, w := l.core, l.writer
	if w == nil || l.sender.current != nil || (w.cursor.Index >= uint64(c.status.Witness.Index) && !w.needsFrame) {
		return
	}
	if !w.isFrameDue(c) || w.isGathering(c) {
		return
	}
	w.dueAt, w.gatherUntil = time.Time{}, time.Time{}
	logNodes := c.getLogNodes()
	if len(logNodes.Current.Nodes) == 0 || model.LogIndex(w.stored.Index) < logNodes.GetEarliestIndex() {
		return // advance drops the epoch.
	}
	frame, key, err := l.buildFrame(logNodes)
	if err != nil {
		return // The member is stopping, or is fetching the entries.
	}
	frame.Header.Stored = l.progress.Stored
	header := frame.Header
	network := w.limitQueueTimes(w.exchangeSpace(c.startCall), l.sender)
	sendFrame := newFrameSender(network, frame, key, func() { l.handleRefusal(w) })
	// A search that was given up may have left a higher promise outside the set, which revokes nothing.
	started := &notice{send: newFrameSender(c.startCall, frame, key, func() {})}
	started.delivery = &delivery{
		nodes: header.Nodes, hasBusyDisks: w.hasBusyDisks,
		isLost: func(node recoverylog.Node) bool {
			logNodes := c.getLogNodes()
			sets := w.listRemainingSets(logNodes, w.cursor.Index)
			return len(sets) > 1 &&
				(logNodes.IsAbandoned(sets[0].Index) || c.isLost(node) || (started.isComplete && c.isDown(node)))
		},
		send: func(node recoverylog.Node, address string, done func(error)) {
			sendFrame(node, address, func(err error) {
				if err == nil {
					w.acknowledged[node.Tail] = max(w.acknowledged[node.Tail], header.Last.Index)
				}
				done(err)
			})
		},
		complete: func(isStored bool) { l.completeFrame(w, &header, isStored) },
	}
	l.notice = started
	l.sender.startDelivery(started.delivery)
}

func (l *leadership) completeFrame(w *frameWriter, header *recoverylog.FrameHeader, isStored bool) {
	logNodes, lastIndex := l.core.getLogNodes(), model.LogIndex(header.Last.Index)
	switch sets := w.listRemainingSets(logNodes, w.cursor.Index); {
	case isStored && w.cursor == w.stored:
		w.needsFrame = w.stored != header.Last && logNodes.ListChangesFrom(lastIndex)[0].Index == lastIndex
		w.stored, w.cursor, l.progress.Epoch, l.progress.Stored = header.Last, header.Last, w.epoch, header.Last
		w.namedEnd = header.NewestSegment.Last.Index
		l.core.storedHeader.Store(header)
		l.core.adoptStored(header.Last)
	case len(sets) > 1 && sets[1].Index <= lastIndex:
		w.cursor, w.leftAt = w.stored, sets[1].Index
	default:
		w.cursor = header.Last
	}
}

func (l *leadership) buildFrame(logNodes *indexcmd.LogNodes) (*recoverylog.Frame, *model.DataKey, error) {
	c, w := l.core, l.writer
	previousIndex, lastIndex := model.LogIndex(w.cursor.Index), c.status.Witness.Index
	if changes := logNodes.ListChangesFrom(previousIndex); len(changes) > 1 {
		lastIndex = min(lastIndex, changes[1].Index)
	}
	state := c.config.Index.GetState()
	frame := &recoverylog.Frame{Header: recoverylog.FrameHeader{
		Cluster: state.Cluster, Lineage: state.Lineage, Epoch: w.epoch, Previous: w.cursor, Last: w.cursor,
		Nodes: w.getReceivers(logNodes, w.cursor.Index), Members: c.status.Members,
		NewestSegment: c.config.Index.GetNewestSegment(model.LogIndex(w.stored.Index)),
	}}
	header, key := &frame.Header, findKey(c.config.Index.ListDataKeys(), state.SealingKey)
	for _, address := range c.status.Members {
		if !slices.Contains(c.status.Voters, address) {
			header.Learners = append(header.Learners, address)
		}
	}
	if lastIndex > previousIndex {
		entries, err := l.readEntries(w.cursor, lastIndex)
		switch {
		case errors.Is(err, replica.ErrTruncated) || (err == nil && key == nil):
			// The position alone still exposes a rollback. A restore needs a checkpoint after the gap.
			header.Last = c.findEntry(lastIndex)
			header.Previous = header.Last
			c.config.Logger.Warn("the recovery log has a gap", "after_index", previousIndex, "last_index", lastIndex)
		case err != nil:
			return nil, nil, err
		default:
			frame.Entries, header.Last = recoverylog.SealEntries(key, entries), entries[len(entries)-1].ID
		}
	}
	header.NextNodes = w.getReceivers(logNodes, header.Last.Index)
	for _, node := range header.Nodes.Nodes {
		header.Acknowledged = append(header.Acknowledged, w.acknowledged[node.Tail])
	}
	return frame, key, nil
}

func (l *leadership) handleRefusal(refused *frameWriter) {
	if l.writer == refused && l.core.leadership == l {
		l.dropEpoch()
		l.revokeConfirmation()
	}
}

// probeLogNodes finds failed nodes before a commit does, and a higher epoch while no frame is due.
func (l *leadership) probeLogNodes(logNodes *indexcmd.LogNodes) {
	c, w, nodes := l.core, l.writer, logNodes.Current.Nodes
	if w != nil && model.LogIndex(w.stored.Index) < logNodes.ChangedAt {
		nodes = nil
		for _, change := range w.listRemainingSets(logNodes, w.stored.Index) {
			nodes = append(nodes, change.Nodes.Nodes...)
		}
	}
	l.sender.probeNodes(nodes, func(node recoverylog.Node, address string, done func(error)) {
		request := &wire.SealTailRequest{Cluster: c.config.Index.GetState().Cluster}
		startCall(c.startCall, address, request, func(state *wire.TailState, err error) {
			if err == nil && state.Tail != node.Tail {
				err = errOtherTail
			} else if err == nil {
				l.highestEpoch = max(l.highestEpoch, state.PromisedEpoch)
				w.recordReport(state.Newest, state)
			}
			done(err)
		})
	})
}

var errOtherTail = errors.New("the data node has another tail file")
