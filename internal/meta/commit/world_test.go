package commit

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/ring/ringtest"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
)

const (
	testCluster  = 7
	replicaCount = 3
	refusedKey   = "refused command"
)

var (
	testKey        = model.DataKey{ID: 1}
	errUnreachable = errors.New("the message was lost")
)

// world runs real cores against abstract Raft groups and tail files. A group has one committed log, which its
// members apply at their own pace. Several groups may run at once, as after a rollback or a restore.
type world struct {
	t            *testing.T
	random       *rand.Rand
	now          time.Time
	placementMap *ring.Map
	tails        []*tail
	groups       []*group
	calls        []pendingCall
	format       model.Format
	// configEffects has the entries that name no object. That of refusedKey changes nothing.
	configEffects map[string]indexcmd.Effect
	// logs holds, for each entry that any group has committed, the log that ends with it.
	logs map[model.EntryID][]entry
	// shown is the longest log that any response has depended on.
	shown []entry
}

// entry is a committed one, with the index's log nodes after it.
type entry struct {
	id         model.EntryID
	key        string
	logNodes   *indexcmd.LogNodes
	placements indexcmd.RecentPlacements
}

type tail struct {
	node     recoverylog.Node
	promised recoverylog.Epoch
	frames   []recoverylog.Frame
	newest   *recoverylog.FrameHeader
	// isDown fails the calls, and isFrozen holds them back.
	isDown, isFrozen bool
	hasBusyDisk      bool
	queueTime        time.Duration
	// sizeBytes, unless zero, makes the file report its space. With isDiskFull, it refuses the frames beyond that.
	sizeBytes  int64
	isDiskFull bool
}

type group struct {
	id      uint64
	log     []entry
	members []*member
	// shownAtStart is what a reader of this group must see, because it was acknowledged before the group began.
	shownAtStart int
	// segmentEnd is the last index of the newest segment, and segmentRequestCount counts Config.RequestSegment.
	segmentEnd          uint64
	segmentRequestCount int
}

// member implements Member, Storage and Index.
type member struct {
	world         *world
	group         *group
	address       string
	core          *Core
	status        replica.GroupStatus
	changes       *quorumread.ChangeTable
	history       model.History
	configVersion uint64
	// restartIndex is the applied index at the last restart.
	restartIndex model.LogIndex
	// withholdsEntries fails the calls of wire.MethodReadEntries.
	withholdsEntries bool
}

type pendingCall struct {
	Call
	// sender is nil for a Search outside a group.
	sender *member
}

func newWorld(t *testing.T, seed uint64, nodeCount int) *world {
	registrations := ringtest.NewRegistrations(1, nodeCount)
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), now: time.Unix(1, 0), logs: map[model.EntryID][]entry{},
		placementMap: ringtest.NewMap(t, 16, replicaCount, registrations), format: model.Format5,
	}
	for index, registration := range registrations {
		w.tails = append(w.tails, &tail{node: recoverylog.Node{
			Tail: recoverylog.TailID(index + 1), Disk: registration.Disk, Name: registration.Name,
			Address: registration.Address, Domain: index % 3,
		}})
	}
	logNodes := &indexcmd.LogNodes{Current: w.buildSet(w.tails), ChangedAt: 1}
	w.shown = []entry{{id: model.EntryID{Term: 1, Index: 1}, logNodes: logNodes}}
	w.logs[w.shown[0].id] = w.shown
	return w
}

func (w *world) buildSet(tails []*tail) recoverylog.NodeSet {
	var nodes []recoverylog.Node
	for _, t := range tails {
		nodes = append(nodes, t.node)
	}
	return recoverylog.NewNodeSet(nodes, replicaCount)
}

// startGroup starts three processes on disks that hold log, and elects one of them.
func (w *world) startGroup(log []entry) *group {
	g := &group{id: uint64(len(w.groups) + 1), log: slices.Clip(log), shownAtStart: len(w.shown)}
	w.groups = append(w.groups, g)
	var addresses []string
	for index := range 3 {
		addresses = append(addresses, fmt.Sprintf("group-%d-meta-%d", g.id, index))
	}
	for _, address := range addresses {
		m := &member{world: w, group: g, address: address, changes: new(quorumread.ChangeTable), configVersion: 1}
		m.status.Members, m.status.Voters = addresses, addresses
		m.status.IsInitialized, m.status.Witness.Group = true, g.id
		g.members = append(g.members, m)
		m.restart()
	}
	g.elect(g.members[0])
	return g
}

func (m *member) restart() {
	w := m.world
	m.status.IsLeader, m.status.QuorumReadID = false, 0
	m.restartIndex = m.status.Witness.Index
	var core *Core
	core = New(Config{
		Address: m.address, Member: m, Storage: m, Index: m, Random: w.random, Logger: slog.New(slog.DiscardHandler),
		ReadClock:      func() time.Time { return w.now },
		RequestSegment: func() { m.group.segmentRequestCount++ },
		StampBatch:     func(_ uint64, batch []byte, _ int64) ([]byte, error) { return batch, nil },
		Network: func(call Call) {
			if m.core == core {
				w.calls = append(w.calls, pendingCall{call, m})
			}
		},
	})
	m.core = core
}

// elect ends the former leadership at once. The stale leaders of this world are those of other groups.
func (g *group) elect(leader *member) {
	w := leader.world
	term := g.log[len(g.log)-1].id.Term + 2 + w.random.Uint64N(1<<32)
	abstainer := g.members[w.random.IntN(len(g.members))]
	for _, m := range g.members {
		m.status.Term, m.status.Leader, m.status.IsLeader = term, leader.address, m == leader && !m.status.IsFenced
		m.status.HasElectedLeader = m == leader || m != abstainer
	}
	leader.appendEntry("", nil)
}

func (g *group) getLeader() *member {
	return g.members[slices.IndexFunc(g.members, func(m *member) bool { return m.status.Leader == m.address })]
}

func (m *member) appendEntry(key string, set *recoverylog.NodeSet) model.LogIndex {
	logNodes, index := m.group.log[len(m.group.log)-1].logNodes, model.LogIndex(len(m.group.log)+1)
	if set != nil {
		command := &indexcmd.SetLogNodes{Nodes: *set, KeepsEarlierSets: m.core.GetStoredIndex() < logNodes.ChangedAt}
		if logNodes.ChangedAt == 0 {
			command.FirstEpoch = m.core.DrawFirstEpoch()
		}
		logNodes = new(logNodes.BuildSuccessor(command, index))
	}
	var batch indexcmd.Batch
	if codec.Unmarshal([]byte(key), &batch) == nil && len(batch.Commands) == 1 { // Only ConfirmLog proposes a batch.
		logNodes = new(*logNodes)
		logNodes.AbandonedAt = index
	}
	g := m.group
	id := model.EntryID{Term: m.status.Term, Index: uint64(index)}
	placements := g.log[len(g.log)-1].placements.RecordEntry(index, m.world.placementMap, logNodes)
	g.log = append(g.log, entry{id, key, logNodes, placements})
	m.world.logs[id] = g.log
	m.catchUp()
	return index
}

func (m *member) catchUp() {
	for _, applied := range m.group.log[m.status.Witness.Index:] {
		m.changes.RecordEffects(applied.id.Index, m.ListEffects(model.Proposal{Data: []byte(applied.key)}))
		if _, isConfig := m.world.configEffects[applied.key]; isConfig && applied.key != refusedKey {
			m.configVersion++
		}
		m.history, m.status.Witness.Term = m.history.Append(applied.id), applied.id.Term
		m.status.Witness.Index++
	}
	m.status.QuorumReadID = 1
}

func (m *member) getLog() []entry { return m.group.log[:m.status.Witness.Index] }

func (m *member) GetStatus() replica.GroupStatus      { return m.status }
func (m *member) GetCreatedGroup() uint64             { return 0 }
func (m *member) CheckWitness(model.Witness) error    { return nil }
func (m *member) Read(done func(error))               { done(nil) }
func (m *member) Fence(model.Fence)                   { m.status.IsFenced, m.status.IsLeader = true, false }
func (m *member) SetTrust(uint64, replica.Trust)      {}
func (m *member) GetSettings() model.Settings         { return model.Settings{} }
func (m *member) GetHistory() model.History           { return m.history }
func (m *member) GetChanges() *quorumread.ChangeTable { return m.changes }
func (m *member) GetMap() *ring.Map                   { return m.world.placementMap }
func (m *member) ListDataKeys() []model.DataKey       { return []model.DataKey{testKey} }
func (m *member) GetNewestSegment(model.LogIndex) recoverylog.SegmentRef {
	return recoverylog.SegmentRef{Last: model.EntryID{Index: m.group.segmentEnd}}
}

func (m *member) ListEffects(proposal model.Proposal) []indexcmd.Effect {
	if effect, isKnown := m.world.configEffects[string(proposal.Data)]; isKnown {
		return []indexcmd.Effect{effect}
	}
	return []indexcmd.Effect{{Key: string(proposal.Data)}}
}

func (m *member) ProposeInOrder(buildData func(uint64, time.Time) []byte, done replica.ProposalCallback) {
	done(nil, m.appendEntry(string(buildData(m.status.Term, m.world.now)), nil), nil)
}

func (m *member) ReadEntries(after, through, _ uint64) (entries []model.LogEntry, _ error) {
	for _, read := range m.getLog()[after : after+1+m.world.random.Uint64N(through-after)] {
		entries = append(entries, model.LogEntry{ID: read.id, Proposal: []byte(read.key)})
	}
	return entries, nil
}

func (m *member) GetState() indexquery.State {
	return indexquery.State{
		Cluster: testCluster, Index: m.status.Witness.Index, Format: m.world.format, SealingKey: testKey.ID,
		ConfigVersion: m.configVersion,
	}
}

func (m *member) GetLogNodes() (*indexcmd.LogNodes, model.LogIndex) {
	index := max(m.status.Witness.Index, 1)
	return m.group.log[index-1].logNodes, index
}

// ListRecentPlacements omits those that precede the last restart, as the real index does.
func (m *member) ListRecentPlacements() indexcmd.RecentPlacements {
	_, index := m.GetLogNodes()
	recent := slices.Clone(m.group.log[index-1].placements)
	for len(recent) > 1 && recent[1].Index <= m.restartIndex {
		recent = recent[1:]
	}
	if len(recent) > 0 {
		recent[0].Index = max(recent[0].Index, m.restartIndex)
	}
	return recent
}

func hasPrefix(log, prefix []entry) bool {
	return len(log) >= len(prefix) && log[len(prefix)-1].id == prefix[len(prefix)-1].id
}

// recordShown checks the invariant: of any two logs that responses have depended on, one continues the other.
func (w *world) recordShown(log []entry) {
	if len(log) > 0 && !hasPrefix(w.shown, log) {
		require.True(w.t, hasPrefix(log, w.shown), "a response shows %v, after %v",
			log[len(log)-1].id, w.shown[len(w.shown)-1].id)
		w.shown = log
	}
}

// commit returns where the outcome will be, which is errUnreachable until then.
func (m *member) commit(key string) *error {
	return m.sendCommit(&wire.CommitRequest{Batch: []byte(key)})
}

func (m *member) sendCommit(request *wire.CommitRequest) *error {
	outcome, index := new(errUnreachable), len(m.group.log)+1
	m.core.Commit(request, func(response *wire.CommitResponse, err error) {
		if *outcome = err; err == nil {
			require.GreaterOrEqual(m.world.t, int(response.State.Index), index)
			m.world.recordShown(m.group.log[:response.State.Witness.Index])
		}
	})
	return outcome
}

// recordLookup takes an answer for key from view.
func (m *member) recordLookup(view []entry, key string, state indexquery.State) {
	require.GreaterOrEqual(m.world.t, len(view), m.group.shownAtStart)
	require.True(m.world.t, hasPrefix(view, m.world.shown[:m.group.shownAtStart]), "a rolled-back group has answered")
	m.world.recordShown(view[:state.Witness.Index])
	for index := len(view); index > 0; index-- {
		if view[index-1].key == key {
			m.world.recordShown(view[:index])
			return
		}
	}
}

// lookUp is commit for a read through the read barrier.
func (m *member) lookUp(key string) *error {
	m.catchUp()
	outcome, view := new(errUnreachable), m.getLog()
	response := &wire.ReadResponse{State: m.GetState(), Results: make([]indexquery.QueryResult, 1)}
	request := &wire.ReadRequest{Queries: []indexquery.Query{{Resolve: &indexquery.ResolveQuery{Key: key}}}}
	m.core.FinishRead(request, response, func(err error) {
		if *outcome = err; err == nil {
			m.recordLookup(view, key, response.State)
		}
	})
	return outcome
}

func (m *member) lookUpInQuorum(key string) {
	m.catchUp()
	_ = m.answerQuorumRead(key) // A refusal is always right.
}

// answerQuorumRead answers from the entries that the member has applied.
func (m *member) answerQuorumRead(key string) error {
	request := &quorumread.Request{Lookups: []indexquery.ResolveQuery{{Key: key}}}
	response, err := m.core.AnswerQuorumRead(request, func() (*quorumread.Response, error) {
		results := make([]indexquery.ResolveResult, 1)
		return &quorumread.Response{Applied: m.status.Witness, State: m.GetState(), Results: results}, nil
	})
	if err == nil && len(response.Unstored) == 0 {
		m.recordLookup(m.getLog(), key, response.State)
	}
	return err
}

// replaceTail gives the node an empty file, which it reports to the leaders.
func (w *world) replaceTail(t *tail) {
	*t = tail{node: t.node}
	t.node.Tail = recoverylog.TailID(w.random.Uint64())
	w.sendHeartbeats(t)
}

func (w *world) sendHeartbeats(t *tail) {
	for _, g := range w.groups {
		heartbeat := &wire.HeartbeatRequest{}
		heartbeat.Registration.Disk, heartbeat.Registration.Address = t.node.Disk, t.node.Address
		heartbeat.Report.Tail = &statusapi.Tail{ID: t.node.Tail, PromisedEpoch: t.promised}
		if t.newest != nil {
			heartbeat.Report.Tail.Lineage = &t.newest.Lineage
		}
		_ = g.getLeader().core.ObserveHeartbeat(heartbeat) // A fenced leader refuses it.
	}
}

func (w *world) findTail(address string) *tail {
	if index := slices.IndexFunc(w.tails, func(t *tail) bool { return t.node.Address == address }); index >= 0 {
		return w.tails[index]
	}
	return nil
}

// deliverCall ends the call at index. The request or the response may be lost.
func (w *world) deliverCall(index int, losesRequest, losesResponse bool) {
	call := w.calls[index]
	w.calls = slices.Delete(w.calls, index, index+1)
	var response any
	err := errUnreachable
	if !losesRequest {
		response, err = w.serveCall(call)
	}
	if losesResponse {
		response, err = nil, errUnreachable
	}
	if call.Done != nil {
		call.Done(response, err)
	}
}

func (w *world) serveCall(call pendingCall) (any, error) {
	if t := w.findTail(call.Address); t != nil {
		return t.serveCall(call.Request)
	}
	members := call.sender.group.members
	receiver := members[slices.IndexFunc(members, func(m *member) bool { return m.address == call.Address })]
	if request, isRequest := call.Request.(*wire.ProgressRequest); isRequest {
		return receiver.core.GetProgress(request)
	}
	if request, isRequest := call.Request.(*wire.ReadEntriesRequest); isRequest && receiver.withholdsEntries {
		return nil, errUnreachable
	} else if isRequest {
		return receiver.core.ReadEntries(request)
	}
	receiver.core.HandleProgress(call.Request.(*wire.LogProgress))
	return nil, nil
}

func (t *tail) serveCall(request any) (any, error) {
	if t.isDown {
		return nil, errUnreachable
	}
	switch request := request.(type) {
	case *wire.ReadTailRequest:
		return &wire.TailPage{Frames: t.frames}, nil
	case *wire.StoreWitnessRequest:
		return &request.State.Witness, nil
	case *wire.SealTailRequest:
		t.promised = max(t.promised, request.Epoch)
	case *wire.AppendFrameRequest:
		if header := request.Frame.Header; request.Tail != t.node.Tail {
			return nil, errOtherTail
		} else if request.MaxQueueTime > 0 && t.queueTime > request.MaxQueueTime {
			return nil, model.Errorf(model.CodeOverloaded, "the queue is long")
		} else if t.isDiskFull && t.countUsedBytes()+measureFrame(&request.Frame) > t.sizeBytes {
			return nil, model.Errorf(model.CodeDiskFull, "the tail file is full")
		} else if header.Epoch >= t.promised {
			t.promised, t.frames = header.Epoch, append(slices.Clip(t.frames), request.Frame)
			if t.newest == nil || header.Compare(t.newest) >= 0 {
				t.newest = &header
			}
		}
	}
	state := &wire.TailState{
		Tail: t.node.Tail, PromisedEpoch: t.promised, Newest: t.newest, HasBusyDisk: t.hasBusyDisk, Disk: t.node.Disk,
	}
	if t.sizeBytes > 0 {
		state.Space = &wire.TailSpace{SizeBytes: t.sizeBytes, UsedBytes: t.countUsedBytes(), IsDiskFull: t.isDiskFull}
		state.UncoveredShare = float64(t.countUsedBytes()) / float64(t.sizeBytes)
	}
	return state, nil
}

func measureFrame(frame *recoverylog.Frame) int64 { return int64(len(frame.Entries.Ciphertext)) }

func (t *tail) countUsedBytes() (usedBytes int64) {
	for index := range t.frames {
		if t.frames[index].Header.Last.Index > t.newest.NewestSegment.Last.Index {
			usedBytes += measureFrame(&t.frames[index])
		}
	}
	return usedBytes
}

// run delivers every call to a node that is not frozen, and ticks the members of the groups, for duration.
func (w *world) run(duration time.Duration, groups ...*group) {
	for end := w.now.Add(duration); ; w.now = w.now.Add(TickInterval) {
		for _, g := range groups {
			for _, m := range g.members {
				m.catchUp()
				m.core.Tick()
			}
		}
		isDeliverable := func(call pendingCall) bool { t := w.findTail(call.Address); return t == nil || !t.isFrozen }
		for slices.ContainsFunc(w.calls, isDeliverable) {
			w.deliverCall(slices.IndexFunc(w.calls, isDeliverable), false, false)
		}
		if !w.now.Before(end) {
			return
		}
	}
}

// newSearch returns that of a restore.
func (w *world) newSearch() *Search {
	var addresses []string
	for _, t := range w.tails {
		addresses = append(addresses, t.node.Address)
	}
	return NewSearch(SearchConfig{
		Cluster: testCluster, ReadClock: func() time.Time { return w.now }, Random: w.random,
		Network:       func(call Call) { w.calls = append(w.calls, pendingCall{Call: call}) },
		ListAddresses: func() []string { return addresses }, ListKeys: func() []model.DataKey { return nil },
	})
}

// advanceRestore returns the restored group once search is done.
func (w *world) advanceRestore(search *Search) *group {
	switch search.Advance(); search.GetPhase() {
	case PhaseFound:
		search.Seal()
	case PhaseDone:
		return w.startGroup(w.logs[search.GetEnd().Last])
	}
	return nil
}
