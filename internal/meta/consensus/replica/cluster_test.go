package replica_test

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/consensus/replicatest"
)

const (
	ticksPerSecond = 20
	// roundsPerTick is the number of message delays and disk writes that fit into one tick.
	roundsPerTick = 6
)

// member is one simulated process. Its name is also its address. core is nil while it is stopped.
type member struct {
	name string
	disk *vfs.MemFS
	// injector, unless nil, sees every disk operation until the next crash.
	injector errorfs.Injector
	machine  *replicatest.Machine
	storage  *replica.Storage
	core     *replica.Core
	appends  []replica.AppendTask
	applies  []replica.ApplyTask
	// decodeCount is the number of calls of ListEffects.
	decodeCount int

	// isPaused stops the process, isIsolated its network, isDiskStalled its log writes, and
	// isApplyStalled its state machine.
	isPaused, isIsolated, isDiskStalled, isApplyStalled bool
}

// packet is a message, a probe or a reply on its way.
type packet struct {
	sender, receiver *member
	deliver          func()
	// refuse runs if the receiver is stopped.
	refuse func()
}

// cluster runs cores on a simulated clock and network. It checks after every step that a term has
// one leader, and that every read reflects the proposals that were acknowledged before it.
type cluster struct {
	t       *testing.T
	random  *rand.Rand
	members []*member
	packets []packet
	// lossRate is the share of packets that are dropped, and also of packets and tasks that are delayed.
	lossRate float64

	leadersByTerm map[uint64]string
	// acknowledged holds the acknowledged proposals by their position in the state machine.
	acknowledged      map[int]string
	acknowledgedCount int
	proposalCount     int
	// witness is what a client has seen. It is sent to the members twice a second, if isWitnessSent.
	witness       model.Witness
	isWitnessSent bool
	// isFenceExpected is set by the tests in which committed entries are lost.
	isFenceExpected bool
	tickCount       int
	messageCounts   map[raftpb.MessageType]int
	sentEntryCount  int
	// replaceSource, unless nil, returns the member that answers a request for a checkpoint of source.
	replaceSource func(source *member) *member
}

func newCluster(t *testing.T, seed uint64, size int) *cluster {
	c := bootstrapCluster(t, seed, size)
	c.waitUntilSettled()
	return c
}

// bootstrapCluster returns a group whose first member is still the sole voter.
func bootstrapCluster(t *testing.T, seed uint64, size int) *cluster {
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), isWitnessSent: true,
		leadersByTerm: map[uint64]string{}, acknowledged: map[int]string{}, messageCounts: map[raftpb.MessageType]int{},
	}
	t.Cleanup(func() { c.crash(c.members...) })
	var reports []wire.MemberReport
	for range size {
		reports = append(reports, c.addEmptyNode().core.GetReport())
	}
	first := c.members[0]
	record, err := first.core.BeginBootstrap(reports[1:], model.EntryID{})
	require.NoError(t, err)
	_, err = first.storage.CreateGroup(record, []byte("first"))
	require.NoError(t, err)
	first.core.CompleteBootstrap(record)
	return c
}

func (c *cluster) addEmptyNode() *member {
	m := &member{name: fmt.Sprintf("meta-%d", len(c.members)+1), disk: vfs.NewCrashableMem()}
	c.members = append(c.members, m)
	c.start(m)
	return m
}

func (c *cluster) start(members ...*member) {
	for _, m := range members {
		logger := slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelError})).
			With("node", m.name)
		var fileSystem vfs.FS = m.disk
		if m.injector != nil {
			fileSystem = errorfs.Wrap(m.disk, m.injector)
		}
		var err error
		m.machine, err = replicatest.Open(fileSystem, ".")
		require.NoError(c.t, err)
		m.storage, err = replica.OpenStorage(fileSystem, "raft", countingMachine{m.machine, &m.decodeCount}, logger)
		require.NoError(c.t, err)
		m.core = replica.NewCore(replica.Config{
			Name: m.name, Address: m.name, Random: c.random, Logger: logger,
		}, m.storage)
		c.dispatchOutput(m)
	}
}

// copyDisk returns what a power cut would leave of the member's disk.
func (m *member) copyDisk() *vfs.MemFS { return m.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (c *cluster) crash(members ...*member) {
	for _, m := range members {
		if m.core != nil {
			disk := m.copyDisk()
			require.NoError(c.t, m.storage.Close())
			*m = member{name: m.name, disk: disk, isIsolated: m.isIsolated}
		}
	}
}

// restartOnDisk restarts the member on another disk: an empty one or an earlier copy of its own.
func (c *cluster) restartOnDisk(m *member, disk *vfs.MemFS) {
	c.crash(m)
	m.disk = disk
	c.start(m)
}

func (c *cluster) findMember(address string) *member {
	return c.members[slices.IndexFunc(c.members, func(m *member) bool { return m.name == address })]
}

func (c *cluster) dispatchOutput(m *member) {
	core := m.core
	output := core.TakeOutput()
	m.appends = append(m.appends, output.Appends...)
	m.applies = append(m.applies, output.Applies...)
	for _, envelope := range output.Messages {
		receiver, message := c.findMember(envelope.Address), proto.CloneOf(envelope.Message)
		c.messageCounts[message.GetType()]++
		c.sentEntryCount += len(message.GetEntries())
		c.packets = append(c.packets, packet{
			sender: m, receiver: receiver, deliver: func() { receiver.core.Step(m.name, message) },
		})
	}
	// A reply reaches only the process that asked.
	sendReply := func(sender *member, deliver func()) {
		c.packets = append(c.packets, packet{sender: sender, receiver: m, deliver: func() {
			if m.core == core {
				deliver()
			}
		}})
	}
	for _, probed := range output.Probes {
		receiver, report := c.findMember(probed.Address), core.GetReport()
		c.packets = append(c.packets, packet{
			sender: m, receiver: receiver,
			deliver: func() {
				reply := receiver.core.HandleProbe(report)
				sendReply(receiver, func() { core.HandleProbeReply(probed, reply) })
			},
			refuse: func() { sendReply(receiver, func() { core.HandleProbeRefusal(probed) }) },
		})
	}
	if output.FetchAddress != "" {
		c.fetchSnapshot(m, c.findMember(output.FetchAddress))
	}
	for _, callback := range output.Callbacks {
		callback()
	}
	require.True(c.t, c.isFenceExpected || !core.GetStatus().IsFenced, "%s is fenced", m.name)
	if status := core.GetStatus(); status.IsLeader {
		if name, isKnown := c.leadersByTerm[status.Term]; isKnown {
			require.Equal(c.t, name, m.name, "two leaders in term %d", status.Term)
		}
		c.leadersByTerm[status.Term] = m.name
	}
}

func (c *cluster) fetchSnapshot(m, source *member) {
	if c.replaceSource != nil {
		source = c.replaceSource(source)
	}
	if source.core == nil || !source.core.GetStatus().IsInitialized {
		m.core.CompleteFetch(replica.Record{}, fmt.Errorf("%s has no state", source.name))
		return
	}
	position, err := source.storage.Checkpoint("checkpoint")
	require.NoError(c.t, err)
	_, err = vfs.Clone(source.disk, m.disk, "checkpoint", m.storage.GetStagedDirectory(), vfs.CloneSync)
	require.NoError(c.t, err)
	m.core.CompleteFetch(replica.DecodeRecord(position))
}

func (c *cluster) drawFault() bool { return c.lossRate > 0 && c.random.Float64() < c.lossRate }

// runRound moves every packet by one hop and completes the pending disk tasks.
func (c *cluster) runRound() {
	packets := c.packets
	c.packets = nil
	for _, p := range packets {
		switch {
		case p.sender.isIsolated || p.receiver.isIsolated || c.drawFault():
		case p.receiver.isPaused || c.drawFault():
			c.packets = append(c.packets, p)
		case p.receiver.core != nil:
			p.deliver()
			c.dispatchOutput(p.receiver)
		case p.refuse != nil:
			p.refuse()
		}
	}
	for _, m := range c.listRunning() {
		if !m.isDiskStalled && !c.drawFault() {
			c.executeAppends(m)
		}
		if tasks := m.applies; len(tasks) > 0 && !m.isApplyStalled && !c.drawFault() {
			m.applies = nil
			result, err := m.storage.Apply(tasks)
			require.NoError(c.t, err)
			for _, task := range result.Checksums {
				value, err := task.Compute(c.t.Context())
				require.NoError(c.t, err)
				m.core.CompleteChecksum(wire.StateChecksum{Index: task.Index, Value: value})
			}
			m.core.CompleteApply(result)
			c.dispatchOutput(m)
		}
	}
}

func (c *cluster) executeAppends(m *member) {
	if tasks := m.appends; len(tasks) > 0 {
		m.appends = nil
		require.NoError(c.t, m.storage.Append(tasks))
		m.core.CompleteAppend(tasks)
		c.dispatchOutput(m)
	}
}

func (c *cluster) listRunning() []*member {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m.core == nil || m.isPaused })
}

func (c *cluster) runTicks(count int) {
	for range count {
		c.tickCount++
		for _, m := range c.listRunning() {
			if c.isWitnessSent && c.tickCount%(ticksPerSecond/2) == 0 {
				m.core.ObserveWitness(c.witness)
			}
			m.core.Tick()
			c.dispatchOutput(m)
		}
		for range roundsPerTick {
			c.runRound()
		}
	}
}

// waitUntil returns the number of ticks after which condition held.
func (c *cluster) waitUntil(description string, condition func() bool) int {
	c.t.Helper()
	for ticks := range 60 * ticksPerSecond {
		if condition() {
			return ticks
		}
		c.runTicks(1)
	}
	for _, m := range c.listRunning() {
		c.t.Logf("%+v", m.core.GetReport())
	}
	c.t.Fatalf("timeout until %s", description)
	return 0
}

// findLeader returns the running leader with the highest term, or nil.
func (c *cluster) findLeader() *member {
	var leader *member
	for _, m := range c.listRunning() {
		if status := m.core.GetStatus(); status.IsLeader &&
			(leader == nil || status.Term > leader.core.GetStatus().Term) {
			leader = m
		}
	}
	return leader
}

func (c *cluster) waitForLeader() *member {
	c.t.Helper()
	c.waitUntil("a leader is elected", func() bool { return c.findLeader() != nil })
	return c.findLeader()
}

func (c *cluster) listFollowers() []*member {
	leader := c.waitForLeader()
	return slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m == leader })
}

// waitUntilSettled waits until every member of the group votes and has the leader's state.
func (c *cluster) waitUntilSettled() {
	c.t.Helper()
	c.waitUntil("all members vote and have the same state", func() bool {
		leader := c.findLeader()
		if leader == nil || leader.core.GetReport().LastEntry.Index != leader.core.GetReport().Applied.Index {
			return false
		}
		return !slices.ContainsFunc(leader.core.GetMembers(), func(listed model.Member) bool {
			core := c.findMember(listed.Address).core
			return listed.IsLearner || core == nil || core.GetReport().ID != listed.ID ||
				core.GetStatus().Witness != leader.core.GetStatus().Witness || core.GetStatus().Leader != leader.name
		})
	})
}

// outcome is the result of a request, once isDone is set.
type outcome struct {
	isDone bool
	err    error
}

func (c *cluster) submit(m *member, request func(replica.ProposalCallback)) *outcome {
	result := &outcome{}
	request(func(_ []byte, _ model.LogIndex, err error) { *result = outcome{true, err} })
	c.dispatchOutput(m)
	return result
}

func (c *cluster) waitForOutcome(result *outcome) error {
	c.t.Helper()
	c.waitUntil("the request completes", func() bool { return result.isDone })
	return result.err
}

func (c *cluster) startProposal(m *member) *outcome {
	c.proposalCount++
	value := fmt.Sprint("value-", c.proposalCount)
	return c.submit(m, func(done replica.ProposalCallback) {
		m.core.Propose([]byte(value), func(result []byte, index model.LogIndex, err error) {
			if err == nil {
				var length int
				_, scanErr := fmt.Sscan(string(result), &length)
				require.NoError(c.t, scanErr)
				require.NotContains(c.t, c.acknowledged, length-1, "two proposals at one position")
				c.acknowledged[length-1], c.acknowledgedCount = value, max(c.acknowledgedCount, length)
				c.witness = c.witness.Merge(m.core.GetStatus().Witness)
			}
			done(result, index, err)
		})
	})
}

func (c *cluster) commit(count int) {
	c.t.Helper()
	for range count {
		require.NoError(c.t, c.waitForOutcome(c.startProposal(c.waitForLeader())))
	}
}

func (c *cluster) startRead(m *member) *outcome {
	expectedCount := c.acknowledgedCount
	return c.submit(m, func(done replica.ProposalCallback) {
		m.core.Read(func(err error) {
			if err == nil {
				require.GreaterOrEqual(c.t, len(m.machine.GetValues()), expectedCount, "stale read on %s", m.name)
			}
			done(nil, 0, err)
		})
	})
}

// requireConverged checks that all members have one state, with every acknowledged proposal.
func (c *cluster) requireConverged() {
	c.t.Helper()
	c.waitUntilSettled()
	leader := c.findLeader()
	values := leader.machine.GetValues()
	require.GreaterOrEqual(c.t, len(values), c.acknowledgedCount)
	for position, value := range c.acknowledged {
		require.Equal(c.t, value, values[position])
	}
	for _, listed := range leader.core.GetMembers() {
		require.Equal(c.t, values, c.findMember(listed.Address).machine.GetValues())
	}
}

// requireRefusal checks that no member leads or answers a read for ten seconds.
func (c *cluster) requireRefusal() {
	c.t.Helper()
	for deadline := c.tickCount + 10*ticksPerSecond; c.tickCount < deadline; c.runTicks(1) {
		for _, m := range c.listRunning() {
			require.Equal(c.t, model.CodeUnavailable, model.CodeOf(c.waitForOutcome(c.startRead(m))))
			require.Error(c.t, c.waitForOutcome(c.startProposal(m)))
		}
	}
}

func (c *cluster) truncateLogs() {
	for _, m := range c.listRunning() {
		require.NoError(c.t, m.storage.TruncateLog(m.core.GetRetainedIndex(), math.MaxUint64, 256, 1024))
	}
}
