package simulation

import (
	"cmp"
	"context"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/commit"
	"photostore/internal/meta/controller"
	"photostore/internal/meta/index"
	"photostore/internal/meta/metanode"
)

const maintenanceInterval = 100 * time.Millisecond

// leadership is one term in which a member runs the controller and the planner.
type leadership struct {
	term uint64
	// client commits the leader's own commands.
	client *metaClient
	// controller is nil until the member has passed a read barrier.
	controller *controller.Controller
	// clockOffset is fixed for the term, because the controller takes differences from the
	// monotonic reading of a time.Time, which cannot be constructed.
	clockOffset time.Duration
}

// followLeadership starts and ends the leader's duties as package metanode does.
func (m *metaProcess) followLeadership(isLeader bool, term uint64) {
	if m.leadership != nil && (!isLeader || m.leadership.term != term) {
		m.leadership = nil
	}
	if m.leadership != nil || !isLeader {
		return
	}
	current := &leadership{term: term, client: newMetaClient(m.process), clockOffset: m.host.clockOffset}
	m.leadership, current.client.isInternal, current.client.leader = current, true, m.node
	m.startTask(func() {
		m.commits.Tick()
		for m.leadership == current && (await(m.process, m.core.Read) != nil || m.waitUntilStored(0) != nil) {
			m.sleep(maintenanceInterval)
		}
		if m.leadership != current {
			return
		}
		current.client.ObserveState(m.commits.DescribeState(m.index.GetState()))
		current.controller = controller.New()
		m.startTask(func() { m.runMaintenance(current) })
		m.startTask(func() { m.runLogKeeper(current) })
		if m.hasStripes {
			m.startTask(func() { m.runCoding(current) })
		}
		m.runController(current)
	})
}

func (m *metaProcess) getView() controller.View {
	return controller.View{
		State: m.commits.DescribeState(m.index.GetState()), Map: m.index.GetMap(), Settings: m.index.GetSettings(),
		ReadUsage: m.readUsage, ReadGroupUsage: m.index.ListGroupDigests,
		ReadCodingQueue: m.readCodingQueue, Log: metanode.BuildLogView(m.index, m.commits),
	}
}

// readUsage scales the counts with the bytes, so that some runs have enough blobs for plans by bytes.
func (m *metaProcess) readUsage() []model.Digest {
	digests := m.index.ListObjectDigests()
	for partition := range digests {
		digests[partition].Count *= m.byteScale
		digests[partition].Bytes *= m.byteScale
	}
	return digests
}

func (m *metaProcess) runController(current *leadership) {
	for m.leadership == current {
		if command := current.controller.PlanLogNodes(m.getView()); command != nil {
			command.FirstEpoch = m.commits.DrawFirstEpoch()
			// A change that fails is planned again.
			_, _ = current.client.Commit(context.Background(), indexcmd.Command{SetLogNodes: command})
			if m.leadership != current {
				return
			}
		}
		view := m.getView()
		if change := current.controller.Step(m.readMonotonicClock().Add(current.clockOffset), view); change != nil {
			_, err := current.client.Commit(context.Background(), indexcmd.Command{MapChange: change})
			if err == nil && m.index.GetMap().GetEpoch() > view.Map.GetEpoch() {
				continue
			}
		}
		m.sleep(controller.StepInterval)
	}
}

func (m *metaProcess) runMaintenance(current *leadership) {
	planner, startedAt := index.NewMaintenancePlanner(m.index), m.now
	for m.leadership == current {
		if commands := planner.Plan(m.now-startedAt, m.readWallClock()); len(commands) > 0 && m.isServing() {
			_, err := current.client.commitCommands(commands, nil)
			if err == nil && m.waitUntilStored(m.getStatus().Witness.Index) == nil {
				continue
			}
		}
		m.sleep(maintenanceInterval)
	}
}

func (m *metaProcess) getController() *controller.Controller {
	if m.leadership == nil {
		return nil
	}
	return m.leadership.controller
}

func (m *metaProcess) handleHeartbeat(request *wire.HeartbeatRequest, respond func(*wire.HeartbeatReply, error)) {
	// A data node that finds no leader brings its witness to the members with its next read.
	m.core.ObserveWitness(request.Witness)
	err := m.commits.ObserveHeartbeat(request)
	if tail := request.Report.Tail; err == nil && m.getController() == nil && tail != nil && tail.Error != "" &&
		m.hasLogDirectories {
		m.commits.AwaitStored(0, commit.WaitTimeout, func(err error) {
			respond(nil, cmp.Or[error](err, model.Errorf(model.CodeNotLeader, "%s has no controller", m.host.name)))
		})
		return
	} else if err == nil && m.getController() == nil {
		err = model.Errorf(model.CodeNotLeader, "%s is not the leader", m.host.name)
	}
	var reply *wire.HeartbeatReply
	if err == nil {
		reply, err = m.getController().HandleHeartbeat(m.getView(), request)
	}
	if err != nil {
		respond(nil, err)
		return
	}
	m.commits.FinishHeartbeat(request, reply, func(err error) {
		if err == nil {
			m.oracle.checkHeartbeatReply(m, reply)
		}
		respond(reply, err)
	})
}

// findLeader returns the member with a controller and the highest term, or nil.
func (s *simulation) findLeader() *metaProcess {
	var leader *metaProcess
	for _, node := range s.metaNodes {
		if m := node.running; m != nil && m.getController() != nil &&
			(leader == nil || m.leadership.term > leader.leadership.term) {
			leader = m
		}
	}
	return leader
}

func (m *metaProcess) hasMember(node *metaNode) bool {
	return slices.ContainsFunc(m.core.GetMembers(), func(member model.Member) bool { return member.Name == node.name })
}

// addMember probes the node with the report of the leader m, as package consensus does, and then adds
// it. The probe tells a node that it was removed. The leader may refuse.
func (m *metaProcess) addMember(node *metaNode) {
	report := m.core.GetReport()
	startCall(m.process, node.host, probeTimeout,
		func(respond func(wire.MemberReport, error)) { respond(node.running.core.HandleProbe(report), nil) },
		func(received reply[wire.MemberReport]) {
			if received.err == nil {
				m.core.AddMember(received.response, m.countMemberChange)
			}
		})
}

func (m *metaProcess) countMemberChange(_ []byte, _ model.LogIndex, err error) {
	if err == nil && m.now < m.faultsEndAt {
		m.countPath(pathMembersChanged)
	}
}
