package commit

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

// searchInterval separates two calls of a Search to one address.
const searchInterval = 200 * time.Millisecond

var errEpochRefused = errors.New("the log node has promised a higher epoch")

// Phase is the progress of a Search.
type Phase int

// The phases, in their order. A Search returns to PhaseReading if another one overtakes it.
const (
	// PhaseReading asks the nodes for their newest frames, and changes nothing.
	PhaseReading Phase = iota
	// PhaseFound has an end of the log, which a running group may still extend. It lasts until Seal is called.
	PhaseFound
	// PhaseSealing makes the nodes refuse every earlier epoch.
	PhaseSealing
	// PhaseStoring has the final end, and stores its frame again under the new epoch.
	PhaseStoring
	// PhaseDone means that every later search finds this end, or a frame that continues it.
	PhaseDone
)

// SearchConfig configures a Search. The fields after ListKeys are optional.
type SearchConfig struct {
	Cluster model.ClusterID
	// Network must call Done neither during a method of the Search, nor concurrently with another Done.
	Network   Network
	ReadClock func() time.Time
	Random    *rand.Rand
	// ListAddresses returns where data nodes may run. The addresses in the frames are called too.
	ListAddresses func() []string
	// ListKeys returns the known data keys, among which that of the last frame should be.
	ListKeys func() []model.DataKey

	// OwnSets must have answered before the search concludes that there is no frame.
	OwnSets []recoverylog.NodeSet
	// AbandonedSets are never awaited, and store the last frame again only on the nodes that answer. The end may then
	// be too early.
	AbandonedSets []recoverylog.NodeSet
	// AbandonedAt is the entry that abandoned them. It accepts every rollback of a node that an earlier frame shows.
	AbandonedAt model.LogIndex
	// KnownEpoch may be in use although no node reports it.
	KnownEpoch recoverylog.Epoch
	// ListLaterSets returns the sets that are known to follow end. They must answer too, because the log may have left
	// the nodes of end without telling them.
	ListLaterSets func(end *recoverylog.FrameHeader) []recoverylog.NodeSet
	// ListUnheardNodes returns the names of the silent data nodes if they alone may know that the log has left the
	// nodes of the end, and otherwise nil.
	ListUnheardNodes func(hasAnswered func(model.DiskID) bool) []string
	// IsObsolete selects the frames that are known not to end the log.
	IsObsolete func(*recoverylog.FrameHeader) bool
	// IsLost selects the log nodes without which the last frame may be stored again.
	IsLost func(recoverylog.Node) bool
}

// Search finds the end of the recovery log, and begins an epoch there. It is not safe for concurrent use.
//
// Let F be the greatest frame that any node reports. A frame that a write quorum stored after F went to F.Nodes or
// to F.NextNodes, or follows one that did. Once the nodes that have promised the new epoch intersect every write
// quorum of both sets, no such frame exists, and no earlier epoch can store one. F itself may be on a single node,
// so it is stored again, whole and under the new epoch. No later frame of that epoch may begin before F.Last.
//
// Sealing stops a running group, so the same rule is first applied without a promise. A caller whose log lacks
// that end gives up before it has disturbed anyone.
type Search struct {
	config SearchConfig
	phase  Phase
	epoch  recoverylog.Epoch
	// round holds the answers of the present phase. It is replaced when they become invalid.
	round  *searchRound
	sender *sender
}

type searchRound struct {
	// answers is in the order of the first answers.
	answers       []searchAnswer
	answeredDisks map[model.DiskID]bool
	// dueTimes holds the time of the next call to each address, or zero while a call is pending.
	dueTimes map[string]time.Time
	// nextScanAt keeps a thousand answers from scanning a thousand addresses each.
	nextScanAt   time.Time
	highestEpoch recoverylog.Epoch
	// readEnd is the end that PhaseReading has found, in the later phases.
	readEnd *recoverylog.FrameHeader
	// end is greatest, unless that is obsolete. A lower frame may then be from a history that was given up.
	greatest, end *recoverylog.FrameHeader
}

type searchAnswer struct {
	address string
	*wire.TailState
}

// NewSearch returns a search in PhaseReading.
func NewSearch(config SearchConfig) *Search {
	s := &Search{config: config}
	s.beginRound(PhaseReading, 0)
	return s
}

// GetPhase returns the present phase.
func (s *Search) GetPhase() Phase { return s.phase }

// GetEpoch returns the new epoch, from PhaseSealing on.
func (s *Search) GetEpoch() recoverylog.Epoch { return s.epoch }

// GetEnd returns the greatest frame that was reported in the present phase, or nil. It has its former epoch.
func (s *Search) GetEnd() *recoverylog.FrameHeader { return s.round.end }

// Seal continues a search that is in PhaseFound.
func (s *Search) Seal() {
	highest, readEnd := max(s.round.highestEpoch, s.config.KnownEpoch), s.round.end
	s.beginRound(PhaseSealing, drawEpoch(highest, s.config.ReadClock(), s.config.Random))
	s.round.readEnd = readEnd
	s.Advance()
}

// drawEpoch returns an epoch above highest. The clock only makes it likely that it exceeds those of silent nodes too.
func drawEpoch(highest recoverylog.Epoch, now time.Time, random *rand.Rand) recoverylog.Epoch {
	return max(highest, recoverylog.Epoch(uint32(now.Unix()))<<32).GetSuccessor(random.Uint32())
}

func (s *Search) beginRound(phase Phase, epoch recoverylog.Epoch) {
	s.phase, s.epoch = phase, epoch
	s.round = &searchRound{dueTimes: map[string]time.Time{}, answeredDisks: map[model.DiskID]bool{}}
	s.sender = newSender(s.config.ReadClock, s.config.Random, s.locateNode)
}

// Advance starts the calls that are due. The caller repeats it about every TickInterval.
func (s *Search) Advance() {
	s.sender.advance()
	now, round := s.config.ReadClock(), s.round
	if s.phase == PhaseFound || s.phase == PhaseDone || now.Before(round.nextScanAt) {
		return
	}
	addresses := s.config.ListAddresses()
	round.nextScanAt = now.Add(TickInterval / 2)
	for _, set := range s.listAwaitedSets() {
		for _, node := range set.Nodes {
			addresses = append(slices.Clip(addresses), node.Address)
		}
	}
	request := &wire.SealTailRequest{Cluster: s.config.Cluster, Epoch: s.epoch}
	for _, address := range addresses {
		if dueAt, isKnown := round.dueTimes[address]; isKnown && (dueAt.IsZero() || now.Before(dueAt)) {
			continue
		}
		round.dueTimes[address] = time.Time{}
		startCall(s.config.Network, address, request, func(state *wire.TailState, err error) {
			round.dueTimes[address] = s.config.ReadClock().Add(searchInterval)
			if err == nil && round == s.round {
				s.acceptAnswer(searchAnswer{address, state})
			}
		})
	}
}

func (s *Search) acceptAnswer(answer searchAnswer) {
	round := s.round
	if s.epoch != 0 && answer.PromisedEpoch > s.epoch && s.phase != PhaseDone {
		s.beginRound(PhaseReading, 0)
		return
	}
	if index := s.findAnswer(answer.Tail); index >= 0 {
		round.answers[index] = answer
	} else {
		round.answers = append(round.answers, answer)
	}
	round.answeredDisks[answer.Disk] = true
	round.highestEpoch = max(round.highestEpoch, answer.PromisedEpoch)
	if s.phase != PhaseReading && s.phase != PhaseSealing {
		return
	}
	if newest := answer.Newest; newest != nil && (round.greatest == nil || compareFrames(newest, round.greatest) > 0) {
		round.greatest, round.end = newest, newest
		if s.config.IsObsolete != nil && s.config.IsObsolete(newest) {
			round.end = nil
		}
	}
	sets := s.listAwaitedSets()
	isAwaited := func(set recoverylog.NodeSet) bool { return !set.IsSealQuorum(s.hasAnswered) }
	switch {
	case len(sets) == 0 || slices.ContainsFunc(sets, isAwaited) || len(s.listUnheardNodes()) > 0:
	case s.phase == PhaseReading:
		s.phase = PhaseFound
	case round.end == nil:
		s.phase = PhaseDone
	default:
		s.phase = PhaseStoring
		s.fetchEnd()
	}
}

// compareFrames lets a restore from a backup replace the log of every earlier lineage.
func compareFrames(a, b *recoverylog.FrameHeader) int {
	return cmp.Or(cmp.Compare(a.Lineage, b.Lineage), a.Compare(b))
}

func (s *Search) findAnswer(tail recoverylog.TailID) int {
	return slices.IndexFunc(s.round.answers, func(answer searchAnswer) bool { return answer.Tail == tail })
}

func (s *Search) listAwaitedSets() []recoverylog.NodeSet {
	end := s.round.end
	if end == nil {
		return s.config.OwnSets
	}
	sets := []recoverylog.NodeSet{end.Nodes, end.NextNodes}
	if readEnd := s.round.readEnd; readEnd != nil && compareFrames(readEnd, end) > 0 {
		sets = append(sets, readEnd.Nodes)
	}
	if s.config.ListLaterSets != nil {
		sets = append(sets, s.config.ListLaterSets(end)...)
	}
	if sets = slices.DeleteFunc(sets, s.isAbandoned); len(sets) == 0 {
		return s.config.OwnSets
	}
	return sets
}

// isAbandoned is false for a set that was chosen again, and is therefore one of OwnSets.
func (s *Search) isAbandoned(set recoverylog.NodeSet) bool {
	return slices.ContainsFunc(s.config.AbandonedSets, set.Equal) && !slices.ContainsFunc(s.config.OwnSets, set.Equal)
}

// hasAnswered is false for a node that lacks a frame which it is known to have synced. Its disk was rolled back.
func (s *Search) hasAnswered(node recoverylog.Node) bool {
	index, end := s.findAnswer(node.Tail), s.round.end
	if index < 0 || end == nil || model.LogIndex(end.Last.Index) < s.config.AbandonedAt {
		return index >= 0
	}
	newest, synced := s.round.answers[index].Newest, end.FindAcknowledged(node.Tail)
	return synced.Index == 0 || (newest != nil && newest.GetPosition().Compare(synced) >= 0)
}

func (s *Search) listUnheardNodes() []string {
	if s.config.ListUnheardNodes == nil {
		return nil
	}
	return s.config.ListUnheardNodes(func(disk model.DiskID) bool { return s.round.answeredDisks[disk] })
}

// ListSilentNodes returns the sorted names of the data nodes of which the search needs some more.
func (s *Search) ListSilentNodes() (names []string) {
	isAvailable, sets := s.hasAnswered, s.listAwaitedSets()
	if s.sender.current != nil {
		isAvailable, sets = s.sender.isAnswering, []recoverylog.NodeSet{s.sender.current.nodes}
	} else {
		names = s.listUnheardNodes()
	}
	for _, set := range sets {
		for _, node := range set.Nodes {
			if !isAvailable(node) {
				names = append(names, node.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listNodesWithNewTails returns the sorted names of the awaited log nodes that answer from another tail file.
func (s *Search) listNodesWithNewTails() (names []string) {
	for _, set := range s.listAwaitedSets() {
		for _, node := range set.Nodes {
			if s.round.answeredDisks[node.Disk] && s.findAnswer(node.Tail) < 0 {
				names = append(names, node.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *Search) locateNode(node recoverylog.Node) []string {
	if index := s.findAnswer(node.Tail); index >= 0 {
		return []string{s.round.answers[index].address}
	}
	return []string{node.Address}
}

// fetchEnd reads the last frame from a node that has reported it. A Raft log may no longer hold its entries.
func (s *Search) fetchEnd() {
	end := s.round.end
	if end.Previous == end.Last {
		s.storeEnd(recoverylog.Frame{Header: *end})
		return
	}
	holders := slices.DeleteFunc(slices.Clone(s.round.answers), func(answer searchAnswer) bool {
		return answer.Newest == nil || compareFrames(answer.Newest, end) != 0
	})
	if len(holders) == 0 {
		s.beginRound(PhaseReading, 0)
		return
	}
	s.readPage(holders[s.config.Random.IntN(len(holders))].address, 0)
}

func (s *Search) readPage(address string, cursor uint64) {
	round, end := s.round, s.round.end
	request := &wire.ReadTailRequest{Cluster: end.Cluster, AfterIndex: end.Last.Index - 1, Cursor: cursor}
	startCall(s.config.Network, address, request, func(page *wire.TailPage, err error) {
		if round != s.round {
			return
		} else if err != nil {
			s.beginRound(PhaseReading, 0)
			return
		}
		isEnd := func(frame recoverylog.Frame) bool { return compareFrames(&frame.Header, end) == 0 }
		switch index := slices.IndexFunc(page.Frames, isEnd); {
		case index >= 0:
			s.storeEnd(page.Frames[index])
		case page.NextCursor != 0:
			s.readPage(address, page.NextCursor)
		default:
			// The entries are erased or damaged. The position must still be stored, and a segment closes the gap.
			header := *end
			header.Previous = header.Last
			s.storeEnd(recoverylog.Frame{Header: header})
		}
	})
}

func (s *Search) storeEnd(frame recoverylog.Frame) {
	round := s.round
	frame.Header.Epoch, frame.Header.Acknowledged = s.epoch, nil
	isLost := s.config.IsLost
	if s.isAbandoned(frame.Header.Nodes) {
		isLost = func(recoverylog.Node) bool { return true }
	}
	s.sender.startDelivery(&delivery{
		nodes: frame.Header.Nodes, isLost: isLost,
		send: newFrameSender(s.config.Network, &frame, findKey(s.config.ListKeys(), frame.Entries.Seal.Key), func() {
			if round == s.round && s.phase == PhaseStoring {
				s.beginRound(PhaseReading, 0)
			}
		}),
		complete: func(bool) {
			switch next := frame.Header; {
			case round != s.round:
			case next.Nodes.Equal(next.NextNodes):
				s.phase = PhaseDone
			default:
				// A silent one of the next nodes may hold a later frame, which no search must prefer from now on.
				next.Previous, next.Nodes = next.Last, next.NextNodes
				s.storeEnd(recoverylog.Frame{Header: next})
			}
		},
	})
}

// newFrameSender calls onRefusal for each node that has promised a higher epoch than that of frame.
func newFrameSender(network Network, frame *recoverylog.Frame, key *model.DataKey, onRefusal func()) sendFunc {
	return func(node recoverylog.Node, address string, done func(error)) {
		request := &wire.AppendFrameRequest{Tail: node.Tail, Frame: *frame, Key: key}
		startCall(network, address, request, func(state *wire.TailState, err error) {
			if err == nil && state.PromisedEpoch > frame.Header.Epoch {
				err = errEpochRefused
				onRefusal()
			}
			done(err)
		})
	}
}

// findKey returns nil if keys lacks id.
func findKey(keys []model.DataKey, id model.DataKeyID) *model.DataKey {
	if index := slices.IndexFunc(keys, func(key model.DataKey) bool { return key.ID == id }); index >= 0 {
		return &keys[index]
	}
	return nil
}
