package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/clustertime"
	"photostore/internal/meta/commit"
	"photostore/internal/meta/consensus/replica"
)

// logCallTimeout is that of package logclient.
const logCallTimeout = 5 * time.Second

// groupMember implements commit.Member, as consensus.Node does.
type groupMember struct{ *metaProcess }

func (g groupMember) GetStatus() replica.GroupStatus { return g.getStatus() }

func (g groupMember) GetCreatedGroup() uint64 { return g.createdGroup }

func (g groupMember) CheckWitness(witness model.Witness) error { return g.core.CheckWitness(witness) }

func (g groupMember) Read(done func(error)) { g.core.Read(done) }

func (g groupMember) SetTrust(term uint64, trust replica.Trust) { g.core.SetTrust(term, trust) }

func (g groupMember) Fence(fence model.Fence) {
	g.countPath(pathFencedByLog)
	g.core.Fence(fence)
}

func (g groupMember) ProposeInOrder(buildData func(uint64, time.Time) []byte, done replica.ProposalCallback) {
	proposed := g.proposedIndex
	g.proposedIndex = new(model.LogIndex)
	g.core.Propose(buildData(g.getStatus().Term, g.logGrewAt), func(result []byte, index model.LogIndex, err error) {
		*proposed = index
		done(result, index, err)
	})
	g.logGrewAt = g.readMonotonicClock()
}

func (m *metaProcess) getStatus() replica.GroupStatus {
	m.status = m.core.GetGroupStatus(m.status)
	return m.status
}

func (m *metaProcess) startCommitCore() {
	m.proposedIndex, m.indexesByBatch = new(model.LogIndex), map[*byte]*model.LogIndex{}
	m.commits = commit.New(commit.Config{
		Address: m.host.name, Member: groupMember{m}, Storage: m.storage, Index: m.index, Network: m.startLogCall,
		ReadClock: m.readMonotonicClock, Random: m.random, Logger: m.newLogger(m.host.name), StampBatch: m.stampBatch,
	})
	m.repeatEvery(commit.TickInterval, m.commits.Tick)
}

// startLogCall is a commit.Network.
func (m *metaProcess) startLogCall(call commit.Call) {
	var receiver *host
	var handle handler[any]
	switch request := call.Request.(type) {
	case *wire.LogProgress:
		member := m.findMetaNode(call.Address)
		m.sendMessage(member.host, func() { member.running.commits.HandleProgress(request) }, nil)
		return
	case *wire.ProgressRequest:
		member := m.findMetaNode(call.Address)
		receiver, handle = member.host, func(respond func(any, error)) {
			respond(member.running.commits.GetProgress(request))
		}
	case *wire.ReadEntriesRequest:
		member := m.findMetaNode(call.Address)
		receiver, handle = member.host, func(respond func(any, error)) {
			respond(member.running.commits.ReadEntries(request))
		}
	case *uint64: // A member that awaits its first snapshot knows no format.
		member := m.findMetaNode(call.Address)
		receiver, handle = member.host, func(respond func(any, error)) {
			respond(member.running.commits.GetOldConfirmation(*request))
		}
	default:
		node := m.findDataNode(call.Address)
		receiver, handle = node.host, func(respond func(any, error)) { node.running.handleLogCall(request, respond) }
	}
	startCall(m.process, receiver, logCallTimeout, handle,
		func(received reply[any]) { call.Done(received.response, received.err) })
}

// stampBatch reads the clocks of the running voters directly, where package metanode polls them.
func (m *metaProcess) stampBatch(term uint64, batch []byte, clientTime int64) ([]byte, error) {
	voters := m.getStatus().Voters
	var clocks []time.Time
	for _, address := range voters {
		if voter := m.findMetaNode(address).running; voter != nil {
			clocks = append(clocks, voter.readWallClock())
		}
	}
	readings := clustertime.Readings{
		Term: term, Monotonic: m.now, Applied: m.index.GetClock(),
		Members: clustertime.ComputeBounds(clocks, len(voters)),
	}
	if clientTime != 0 {
		readings.Client = time.UnixMilli(clientTime)
	}
	stamp, err := m.stamper.StampBatch(readings)
	if err != nil {
		m.countPath(pathStampRefused)
		return nil, err
	}
	m.proposedIndex = cmp.Or(m.indexesByBatch[&batch[0]], m.proposedIndex)
	return indexcmd.AddStamp(batch, stamp), nil
}

// handleCommit only shows the oracle what the production core answers.
func (m *metaProcess) handleCommit(request *wire.CommitRequest, respond func(*wire.CommitResponse, error)) {
	proposed := new(model.LogIndex)
	request = new(*request)
	request.Batch = slices.Clone(request.Batch)
	m.indexesByBatch[&request.Batch[0]] = proposed
	m.commits.Commit(request, func(response *wire.CommitResponse, err error) {
		delete(m.indexesByBatch, &request.Batch[0])
		if err == nil {
			m.oracle.checkState(m, response.State)
		}
		if err == nil && !request.IsInternal && !m.oracle.isHistoryAbandoned {
			m.oracle.requireStored(m.findEntry(*proposed), fmt.Sprintf("%s answered the commit of", m.host.name))
			m.requireLogNodes()
		}
		respond(response, err)
	})
}

// requireLogNodes follows the acknowledgement of a commit. Only a cluster without data nodes needs no log nodes.
func (m *metaProcess) requireLogNodes() {
	if logNodes, _ := m.index.GetLogNodes(); logNodes.ChangedAt != 0 || m.index.GetState().Format < model.Format5 {
		return
	}
	for node := range m.index.GetMap().Nodes() {
		if node.State == ring.NodeActive {
			reportViolation("I8: %s acknowledged a commit before the first log nodes were chosen", m.host.name)
		}
	}
}

// findEntry returns the ID of an applied entry.
func (m *metaProcess) findEntry(logIndex model.LogIndex) model.EntryID {
	return m.oracle.findAncestor(m.getStatus().Witness.GetEntryID(), uint64(logIndex)).id
}

// isServing reports whether the member leads a confirmed term, and takes commits.
func (m *metaProcess) isServing() bool {
	return m.getController() != nil && m.commits.CheckWriteQuorum() == nil
}
