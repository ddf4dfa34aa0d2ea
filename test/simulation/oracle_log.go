package simulation

import (
	"bytes"
	"fmt"
	"slices"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
)

// logTree holds every entry that any member has applied. It has one branch until metadata disks are lost.
//
// An entry is final once no fault may take it back, and the oracle's model consists of the final entries. While at
// most one metadata disk can be lost, every applied entry is final. Otherwise an entry is final once it is stored,
// which the oracle learns from the tail files and not from the leader. Either way, the final entries form one log,
// and every response must equal the model at a stored entry.
type logTree struct {
	entries map[model.EntryID]*logEntry
	// final and stored are the last entries with these properties. stored is final.
	final, stored *logEntry
	// mayLoseGroup makes only the stored entries final.
	mayLoseGroup bool

	// frames has the frames that end after stored, in the order of their first append.
	frames []*frameCopies
	// storedHeader belongs to the last frame that was stored.
	storedHeader recoverylog.FrameHeader
	// lastHeaders has the last stored frame of each set that has stored one, in the order of the log.
	lastHeaders []*recoverylog.FrameHeader
	// gapEnd is the highest index at which a frame was sent that skips entries.
	gapEnd uint64
	// tails holds the last tail file that each data node has opened.
	tails map[string]recoverylog.TailID
	// syncedPositions holds the end of the last frame that each tail file has synced.
	syncedPositions map[recoverylog.TailID]recoverylog.Position
}

type logEntry struct {
	id     model.EntryID
	parent *logEntry
	// proposal is nil for an entry of Raft's own. result is what member has computed for it.
	proposal, result []byte
	member           *metaNode
	isFinal          bool
}

// frameCopies lists the tail files that have synced a frame.
type frameCopies struct {
	header *recoverylog.FrameHeader
	tails  []recoverylog.TailID
}

func newLogTree() logTree {
	root := &logEntry{isFinal: true}
	return logTree{
		entries: map[model.EntryID]*logEntry{{}: root}, final: root, stored: root,
		tails: map[string]recoverylog.TailID{}, syncedPositions: map[recoverylog.TailID]recoverylog.Position{},
	}
}

func (t *logTree) getEntry(id model.EntryID) *logEntry {
	entry := t.entries[id]
	if entry == nil {
		reportViolation("I8: entry %+v was passed on, although no member has applied it", id)
	}
	return entry
}

// findAncestor returns the entry at index in the log that ends at last.
func (t *logTree) findAncestor(last model.EntryID, index uint64) *logEntry {
	entry := t.getEntry(last)
	for entry.id.Index > index {
		entry = entry.parent
	}
	return entry
}

// observeApply checks that an entry's ID identifies its proposal, its result and the log before it (I8, I10).
func (o *oracle) observeApply(
	m *metaProcess, previous, next model.AppliedPosition, proposals []model.Proposal, results [][]byte,
) {
	if o.isHistoryAbandoned {
		return
	}
	start, startErr := replica.DecodeRecord(previous)
	end, endErr := replica.DecodeRecord(next)
	requireSuccess(startErr, "decode the previous record")
	requireSuccess(endErr, "decode the next record")
	entry, history := o.getEntry(start.Applied), m.storage.GetHistory()
	for entry.id.Index < end.Applied.Index {
		applied := &logEntry{id: end.Applied, parent: entry, member: m.node}
		if index := entry.id.Index + 1; index < end.Applied.Index {
			applied.id.Index = index
			applied.id.Term, _ = history.FindTerm(index)
		}
		if len(proposals) > 0 && uint64(proposals[0].Index) == applied.id.Index {
			applied.proposal, applied.result = proposals[0].Data, results[0]
			proposals, results = proposals[1:], results[1:]
		}
		entry = o.addEntry(applied)
	}
	if !o.mayLoseGroup {
		o.finalizeEntry(entry, m.host.name+" applied")
	}
}

func (o *oracle) addEntry(applied *logEntry) *logEntry {
	switch known := o.entries[applied.id]; {
	case known == nil:
		applied.proposal, applied.result = slices.Clone(applied.proposal), slices.Clone(applied.result)
		o.entries[applied.id] = applied
		return applied
	case known.parent != applied.parent || !bytes.Equal(known.proposal, applied.proposal):
		reportViolation("I8: %s applied another proposal as entry %+v than %s",
			applied.member.name, applied.id, known.member.name)
	case !bytes.Equal(known.result, applied.result):
		reportViolation("%s computed another result for entry %+v than %s",
			applied.member.name, applied.id, known.member.name)
	}
	return o.entries[applied.id]
}

// finalizeEntry adds last and the entries before it to the model. event begins the message of a violation.
func (o *oracle) finalizeEntry(last *logEntry, event string) {
	var added []*logEntry
	entry := last
	for ; !entry.isFinal; entry = entry.parent {
		added = append(added, entry)
	}
	if len(added) > 0 && entry != o.final {
		reportViolation("I8: %s entry %+v, whose log lacks the final entries %d to %d",
			event, last.id, entry.id.Index+1, o.final.id.Index)
	}
	for _, entry := range slices.Backward(added) {
		entry.isFinal, o.final, o.lastIndex = true, entry, model.LogIndex(entry.id.Index)
		if entry.proposal != nil && !bytes.Equal(o.commitProposal(entry.proposal), entry.result) {
			reportViolation("%s computed another result for entry %+v than the reference", entry.member.name, entry.id)
		}
		if logNodes, _ := o.reference.GetLogNodes(); logNodes.ChangedAt == 0 {
			o.stored = entry // No entry waits for the recovery log while that has no nodes.
		}
	}
}

func (o *oracle) observeTail(d *dataProcess) {
	id, disk := d.tail.GetStatus().ID, d.node.disk
	if id == 0 {
		return
	}
	if disk.tail != 0 && disk.tail != id && !disk.isRolledBack {
		reportViolation("P1: %s has lost its tail file in a crash", d.host.name)
	}
	if dropped := d.tail.GetStatus().DroppedIndex; dropped != 0 && !d.hasLogDirectories {
		reportViolation("I8: %s has dropped the frames through entry %d, which no segment covers", d.host.name, dropped)
	}
	state, err := d.tail.Seal(&wire.SealTailRequest{})
	if synced := o.syncedPositions[id]; err == nil && !disk.wasRolledBack && synced != (recoverylog.Position{}) &&
		(state.Newest == nil || state.Newest.GetPosition().Compare(synced) < 0) {
		reportViolation("I8: %s answers under its tail ID without the frame %+v", d.host.name, synced)
	}
	d.node.disk.tail, o.tails[d.host.name] = id, id
}

// observeFrame takes each frame that reaches a data node.
func (o *oracle) observeFrame(header *recoverylog.FrameHeader) {
	if header.Previous == header.Last && header.Last.Index > max(o.stored.id.Index, o.gapEnd) {
		o.gapEnd = header.Last.Index
	}
}

// observeAppend takes a frame that a tail file has synced.
func (o *oracle) observeAppend(header *recoverylog.FrameHeader, state *wire.TailState) {
	if o.isHistoryAbandoned {
		return
	}
	o.syncedPositions[state.Tail] = header.GetPosition()
	if state.Space.UsedBytes >= state.Space.SizeBytes*3/4 {
		o.countPath(pathTailFull)
	}
	position := slices.IndexFunc(o.frames, func(frame *frameCopies) bool { return frame.header.Compare(header) == 0 })
	if position < 0 {
		position, o.frames = len(o.frames), append(o.frames, &frameCopies{header: header})
	}
	frame := o.frames[position]
	frame.tails = append(frame.tails, state.Tail)
	if header.Nodes.IsWriteQuorum(frame.hasCopy) {
		o.storeFrame(header)
	}
}

func (f *frameCopies) hasCopy(node recoverylog.Node) bool { return slices.Contains(f.tails, node.Tail) }

func (o *oracle) storeFrame(header *recoverylog.FrameHeader) {
	last := o.getEntry(header.Last)
	o.finalizeEntry(last, "a write quorum stored")
	logNodes, _ := o.reference.GetLogNodes()
	if header.Previous.Index < min(header.Last.Index, uint64(logNodes.ChangedAt)) &&
		slices.Equal(header.Nodes.Nodes, logNodes.Current.Nodes) {
		o.countPath(pathStoredWithoutReplacedNodes)
	}
	if header.Compare(&o.storedHeader) > 0 {
		if o.mayLoseGroup && header.Epoch > o.storedHeader.Epoch && last.id.Index < o.stored.id.Index {
			reportViolation("I8: epoch %d begins at entry %d, before the stored entry %d",
				header.Epoch, last.id.Index, o.stored.id.Index)
		}
		o.storedHeader = *header
		o.lastHeaders = append(slices.DeleteFunc(o.lastHeaders,
			func(other *recoverylog.FrameHeader) bool { return other.Nodes.Equal(header.Nodes) }), header)
	}
	if last.id.Index > o.stored.id.Index {
		o.stored = last
	}
	o.frames = slices.DeleteFunc(o.frames,
		func(frame *frameCopies) bool { return frame.header.Last.Index < o.stored.id.Index })
}

// isLost reports whether a log node's tail file will never answer again.
func (o *oracle) isLost(node recoverylog.Node) bool {
	return o.findDataNode(node.Address).isRemoved || o.tails[node.Address] != node.Tail
}

// requireStored reports a violation unless a write quorum has synced the entry. event begins its message.
func (o *oracle) requireStored(id model.EntryID, event string) {
	if o.isHistoryAbandoned {
		return
	}
	if !o.getEntry(id).isFinal || id.Index > o.stored.id.Index {
		reportViolation("I8: %s entry %+v, but the data nodes have stored only the log up to %+v",
			event, id, o.stored.id)
	}
}

// checkState requires that a response names only a stored entry. Each answer is then compared with the model there.
func (o *oracle) checkState(m *metaProcess, state indexquery.State) {
	if o.isHistoryAbandoned || state.Cluster == 0 {
		return
	}
	entry := state.Witness.GetEntryID()
	if state.Witness.Index != state.Index {
		entry = m.findEntry(state.Index)
	}
	o.requireStored(entry, fmt.Sprintf("%s sent the state of", m.host.name))
}

// checkUnstoredView compares the results of any queries with those of the stored log, if view goes beyond that.
func (o *oracle) checkUnstoredView(
	member string, view model.EntryID, queries []indexquery.Query, response *wire.ReadResponse,
) {
	if o.isHistoryAbandoned || !o.mayLoseGroup || response.IsUnstored || view.Index <= o.stored.id.Index ||
		o.findAncestor(view, o.stored.id.Index) != o.stored || len(queries) == 0 {
		return
	}
	o.countPath(pathUnstoredView)
	expected, _, err := o.reference.Read(queries)
	requireSuccess(err, "read the reference index")
	if !bytes.Equal(codec.Marshal(expected), codec.Marshal(response.Results)) {
		reportViolation("I8: the answer of %s to %+v depends on the entries %d to %d, which are not stored",
			member, queries, o.stored.id.Index+1, view.Index)
	}
}

// checkHeartbeatReply requires that a data node receives only a stored assignment (I5).
func (o *oracle) checkHeartbeatReply(m *metaProcess, reply *wire.HeartbeatReply) {
	if o.checkState(m, reply.State); o.isHistoryAbandoned || reply.Assignment == nil {
		return
	}
	stored := o.log[o.countEntriesUpTo(model.LogIndex(o.stored.id.Index))-1]
	if epoch := reply.Assignment.Header.Epoch; epoch > stored.placementMap.GetEpoch() {
		reportViolation("I8: %s sent an assignment of epoch %d, but the data nodes have stored only epoch %d",
			m.host.name, epoch, stored.placementMap.GetEpoch())
	}
}

// isRecoverable reports whether every frame that a restore can find leads to a checkpoint.
func (o *oracle) isRecoverable() bool {
	segment := o.storedHeader.NewestSegment
	firstEnd := o.reference.GetRecoveryChain().RecoverableFrom
	return firstEnd != 0 && segment.Last.Index >= max(firstEnd, o.gapEnd)
}
