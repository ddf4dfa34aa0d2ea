// Package replica is one member of the metadata group, without goroutines, clocks or sockets.
//
// A Core takes ticks, messages, requests and completions. After any of them, TakeOutput returns
// the work to do: messages and probes for the network, and tasks for Storage. Package consensus
// runs a Core in production, and a simulator can run the same Core from a seed.
package replica

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/raftlog"
)

// TickInterval is the time between two calls of Tick, and between two heartbeats. The caller skips
// the ticks that it misses, so that a member that was not scheduled does not blame its peers.
const TickInterval = 50 * time.Millisecond

const (
	ticksPerSecond = int(time.Second / TickInterval)

	// A member that catches up always has maxInflightBytes in flight. The leader reads them from its disk
	// under its lock, and every commit queues behind them on its link: 8 ms at 1 Gbit/s.
	maxInflightBytes    = 1 << 20
	maxMessageBytes     = maxInflightBytes / 4
	maxInflightMessages = 1024
	// maxApplyingBytes bounds one transaction, which takes about 25 times as much memory, and must end
	// well within stallTicks on a cold disk.
	maxApplyingBytes = 2 << 20
	// maxPendingAppends bounds the tasks that wait for a stalled disk. Beyond it a follower drops
	// its leader's entries.
	maxPendingAppends = 4 * maxInflightMessages
)

// Config configures a Core.
type Config struct {
	Name    string
	Address string
	// Random draws IDs and election jitter. It is the only source of randomness.
	Random *rand.Rand
	Logger *slog.Logger
	// GetLineage, unless nil, identifies the state of the state machine. It must not block.
	GetLineage func() (_ model.ClusterID, _ model.Lineage, isClosed bool)
}

// Envelope is a Raft message for the member at Address. It may be lost, delayed or duplicated.
type Envelope struct {
	Address string
	Message *raftpb.Message
}

// Output is the work that a Core needs done.
type Output struct {
	Messages []Envelope
	// Probes lists the members with which to exchange reports: pass GetReport of this core to
	// HandleProbe of theirs, and its result to HandleProbeReply or HandleProbeRefusal.
	Probes  []model.Member
	Appends []AppendTask
	Applies []ApplyTask
	// FetchAddress names a member whose checkpoint must be copied to the staged directory.
	// CompleteFetch reports the outcome.
	FetchAddress string
	// Callbacks deliver the results of requests.
	Callbacks []func()
}

// Core is the state of one member. It is not safe for concurrent use, and no method blocks on
// anything but a read of an old log entry.
type Core struct {
	config Config
	log    *raftlog.Log
	output Output
	now    int

	// node is nil while the member takes no part in Raft; see startNodeIfReady.
	node   *raft.RawNode
	role   raft.StateType
	leader uint64
	// state, lastEntry and history include the append tasks that have not completed. history ends
	// at lastEntry. While node is set, record.Applied.Index <= state.Commit <= lastEntry.Index.
	state     raftlog.State
	lastEntry model.EntryID
	history   model.History
	// record describes the last completed apply or install.
	record Record
	// senderAddresses locates the senders that are missing from record, which may be behind.
	senderAddresses map[uint64]string
	peers           map[uint64]*peer
	step            stepContext
	commitSamples   commitSamples

	appends, applies taskQueue
	election         electionState
	recovery         recoveryState
	fork             forkState
	proposals        proposalQueue
	reads            readQueue
	catchUp          catchUpState
	snapshot         snapshotState
	health           healthState
}

// NewCore returns the core for a storage that was just opened.
func NewCore(config Config, storage *Storage) *Core {
	c := &Core{
		config:          config,
		log:             storage.log,
		state:           storage.initialState,
		lastEntry:       storage.log.GetLastEntry(),
		history:         storage.log.GetHistory(),
		fork:            newForkState(),
		record:          storage.initialRecord,
		senderAddresses: map[uint64]string{},
		peers:           map[uint64]*peer{},
	}
	c.reads.contextBase = config.Random.Uint64()
	if c.state.ID == 0 {
		c.renewID()
	} else {
		c.recovery.isVerifying = true
	}
	if !c.state.Fence.IsFork {
		c.noteCommittedEntry(c.state.Fence.MissingEntry)
	}
	c.sendProbes()
	return c
}

// Tick advances the core's clock by TickInterval.
func (c *Core) Tick() {
	c.now++
	c.state.TicksSinceChecksum++
	c.appends.tick(c.lastEntry.Index)
	c.applies.tick(c.state.Commit)
	c.sampleCommitIndex()
	c.expireReads()
	c.sendProbes()
	c.tickCatchUp()
	switch {
	case c.node == nil:
	case c.role == raft.StateLeader:
		c.node.Tick()
		c.collectReady()
		c.runLeaderDuties()
	default:
		c.tickElection()
		c.fenceIfRegressed()
	}
}

func (c *Core) runLeaderDuties() {
	if c.role != raft.StateLeader {
		return
	}
	c.tickBackpressure()
	c.repeatSnapshotOffers()
	c.transferIfUnhealthy()
	c.transferIfApplyLags()
	c.syncMembership()
	c.tickRemoval()
	c.promoteLearner()
	c.scheduleChecksum()
}

// Step takes a Raft message from the member at senderAddress.
func (c *Core) Step(senderAddress string, message *raftpb.Message) {
	// IDs are random, so a message of another group or for a replaced member ends here.
	if c.node == nil || message.GetTo() != c.state.ID {
		return
	}
	sender := message.GetFrom()
	if findMemberByID(c.record.Members, sender) < 0 {
		c.senderAddresses[sender] = senderAddress
	} else {
		c.measureLeaderSilence(sender)
		peer := c.getPeer(sender)
		peer.heardAt = c.now
		if reportsAppliedIndex(message) {
			peer.appliedIndex = message.GetCommit()
		}
	}
	if !c.filterForkedMessage(message) {
		return
	}
	// A message that is filtered out still shows that the leader runs.
	if sender == c.leader && message.GetTerm() == c.state.Term {
		c.noteLeaderMessage()
	}
	c.processMessage(message)
}

func (c *Core) processMessage(message *raftpb.Message) {
	if !c.filterMessage(message) {
		return
	}
	c.step = c.describeStep(message)
	c.stepRaft(message)
	c.collectReady()
	c.step = stepContext{}
	if message.GetType() == raftpb.MsgVote || message.GetType() == raftpb.MsgPreVote {
		c.campaignIfDue()
	}
}

// stepRaft passes a message from a peer, or from this member to itself, to Raft.
func (c *Core) stepRaft(message *raftpb.Message) {
	// Step fails only for a response from a member that was removed.
	_ = c.node.Step(message)
	if message.GetType() == raftpb.MsgPreVoteResp || message.GetType() == raftpb.MsgTimeoutNow {
		c.drawTerm()
	}
}

// filterMessage does the driver's part of a message and reports whether Raft should see it.
func (c *Core) filterMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return c.filterVoteRequest(message)
	case raftpb.MsgTimeoutNow:
		return c.canCampaign()
	case raftpb.MsgHeartbeat:
		return c.filterHeartbeat(message)
	case raftpb.MsgHeartbeatResp:
		return c.filterHeartbeatResponse(message)
	case raftpb.MsgApp:
		return c.appends.count < maxPendingAppends && !c.snapshot.isInstalling
	case raftpb.MsgAppResp:
		if !message.GetReject() {
			c.noteAcknowledgement(message.GetFrom(), model.EntryID{Term: message.GetTerm(), Index: message.GetIndex()})
		}
	case raftpb.MsgSnap:
		return c.filterSnapshotOffer(message)
	case raftpb.MsgReadIndex:
		return c.canStartReadRound()
	}
	return true
}

// TakeOutput returns the work that has become due since the previous call.
func (c *Core) TakeOutput() Output {
	c.startNodeIfReady()
	c.collectReady()
	c.submitProposals()
	c.startReadRound()
	output := c.output
	c.output = Output{}
	return output
}

// collectReady moves Raft's pending work to the output. It runs after every step, so that the
// fields of Core mirror Raft's state before the next decision.
func (c *Core) collectReady() {
	if c.node == nil || !c.node.HasReady() {
		return
	}
	ready := c.node.Ready()
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			c.issueAppend(message, ready.MustSync)
		case raftpb.MsgStorageApply:
			c.applies.count++
			c.output.Applies = append(c.output.Applies, ApplyTask{message})
		default:
			if c.filterOutgoingMessage(message) {
				c.sendMessage(message)
			}
		}
	}
	if ready.SoftState != nil {
		c.changeRole(ready.RaftState, ready.Lead)
	}
	for _, state := range ready.ReadStates {
		c.confirmReads(state)
	}
}

// filterOutgoingMessage reports whether a message of Raft should be sent.
func (c *Core) filterOutgoingMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote:
		return message.GetTerm() == c.election.drawnTerm
	case raftpb.MsgHeartbeat:
		return c.filterOutgoingHeartbeat(message)
	}
	return true
}

func (c *Core) changeRole(role raft.StateType, leader uint64) {
	if c.role == raft.StateLeader && role != raft.StateLeader {
		c.failProposals()
	}
	if leader != c.leader {
		c.config.Logger.Info("the Raft leader changed", "leader", c.getMemberName(leader), "term", c.state.Term)
		c.reads.isRoundInFlight = false
		clear(c.recovery.peerLogs)
		if leader != raft.None {
			c.election.leaderChangeCount++
		}
	}
	if role == raft.StateLeader {
		c.election.leaderSince = c.now
	}
	c.role, c.leader = role, leader
	if leader != raft.None {
		c.noteLeaderMessage()
	} else if role == raft.StateCandidate {
		c.awaitCandidacy()
	}
}

// stopNode leaves Raft. startNodeIfReady creates a new node once the pending tasks have completed.
func (c *Core) stopNode() {
	c.changeRole(raft.StateFollower, raft.None)
	c.node = nil
}

func (c *Core) sendMessage(message *raftpb.Message) {
	if reportsAppliedIndex(message) {
		message.Commit = new(c.record.Applied.Index)
	}
	if address := c.getAddress(message.GetTo()); address != "" {
		c.output.Messages = append(c.output.Messages, Envelope{Address: address, Message: message})
	}
}

func (c *Core) getAddress(id uint64) string {
	if index := findMemberByID(c.record.Members, id); index >= 0 {
		return c.record.Members[index].Address
	}
	return c.senderAddresses[id]
}

func (c *Core) getMemberName(id uint64) string {
	if index := findMemberByID(c.record.Members, id); index >= 0 {
		return c.record.Members[index].Name
	}
	return ""
}

func (c *Core) issueAppend(message *raftpb.Message, mustSync bool) {
	task := AppendTask{
		entries: message.GetEntries(), mustSync: mustSync, responses: message.GetResponses(),
		leaderCommit: c.step.leaderCommit,
	}
	commitIndex := max(c.state.Commit, message.GetCommit())
	if message.GetTerm() != 0 {
		c.state.Term, c.state.Vote = message.GetTerm(), message.GetVote()
	}
	if message.GetSnapshot() != nil {
		// An install stores the earlier commit index, because a crash can leave the old log in place.
		// The snapshot's index would commit the entries at its end that the group has discarded.
		// A lower one would hide committed membership changes from the check before a campaign.
		task.Install, task.mustSync = c.beginInstall(), true
	} else {
		c.state.Commit = commitIndex
	}
	for _, entry := range task.entries {
		c.lastEntry = model.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
		c.history = c.history.Append(c.lastEntry)
	}
	if len(task.entries) > 0 {
		c.proposals.writeCount++
	}
	c.issueTask(task)
	c.state.Commit = commitIndex
}

func (c *Core) issueTask(task AppendTask) {
	task.state = c.state
	task.state.Acknowledged = maps.Clone(c.state.Acknowledged)
	c.appends.count++
	c.output.Appends = append(c.output.Appends, task)
}

// CompleteAppend takes tasks that Storage.Append has executed.
func (c *Core) CompleteAppend(tasks []AppendTask) {
	slowTicks := c.appends.countSlowTicks()
	c.appends = taskQueue{count: c.appends.count - len(tasks), previousSlowTicks: c.appends.previousSlowTicks}
	for _, task := range tasks {
		if len(task.entries) > 0 {
			c.appends.previousSlowTicks = slowTicks
			c.proposals.writeCount--
		}
		if task.isDiscard {
			c.recovery.isLogDiscardPending = false
		}
		if task.Install != nil {
			c.completeInstall(*task.Install)
		}
		c.deliverResponses(task.responses)
	}
	c.collectReady()
}

// CompleteApply takes the result of Storage.Apply.
func (c *Core) CompleteApply(result ApplyResult) {
	c.applies = taskQueue{count: c.applies.count - len(result.tasks)}
	previous := c.record
	c.setRecord(result.record)
	if c.node != nil && previous.MembershipIndex != c.record.MembershipIndex {
		c.reconfigureRaft(previous.Members)
		if c.role == raft.StateLeader {
			c.proposals.membershipSyncIndex = unproposedIndex
		}
	}
	c.completeProposals(result.results)
	for _, task := range result.Checksums {
		c.health.checksums.startedIndex = task.Index
	}
	for _, task := range result.tasks {
		c.deliverResponses(task.message.GetResponses())
	}
	c.collectReady()
	c.syncMembership()
}

func (c *Core) deliverResponses(responses []*raftpb.Message) {
	if c.node == nil {
		return
	}
	for _, response := range responses {
		if !c.checkResponse(response) {
			return
		}
		if response.GetTo() == c.state.ID {
			c.stepRaft(response)
		} else {
			c.sendMessage(response)
		}
	}
}

func (c *Core) setRecord(record Record) {
	hasNewMembers := record.MembershipIndex != c.record.MembershipIndex
	c.record = record
	if record.Applied.Term == c.state.Term {
		c.election.candidacyBackoff = 0
	}
	if hasNewMembers {
		c.adoptMembership()
	}
	if staged := c.snapshot.staged; staged != nil && staged.Applied.Index <= record.Applied.Index {
		// No offer will follow, and the checkpoint's disk space must not stay in use.
		c.snapshot.staged = nil
	}
	c.noteCommittedEntry(record.Applied)
	c.releaseReads()
}

// isEstablishedLeader reports whether this member leads and has applied every entry of earlier terms.
func (c *Core) isEstablishedLeader() bool {
	return c.role == raft.StateLeader && c.record.Applied.Term == c.state.Term
}

// startNode creates the Raft node from the stored log. No task is pending.
func (c *Core) startNode() {
	// The commit index is not synced, so the applied index can be ahead of it.
	c.state.Commit = max(c.state.Commit, c.record.Applied.Index)
	logger := &raft.DefaultLogger{Logger: slog.NewLogLogger(c.config.Logger.Handler(), slog.LevelDebug)}
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        c.state.ID,
		ElectionTick:              maxLeaderTimeoutTicks,
		HeartbeatTick:             1,
		Storage:                   raftStorage{c.log, c},
		Applied:                   c.record.Applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: 2 * maxPendingProposalBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{logger},
	})
	if err != nil {
		panic(fmt.Errorf("create the Raft node: %w", err))
	}
	c.node = node
	c.issueTask(AppendTask{mustSync: true})
}

// raftStorage implements raft.Storage.
type raftStorage struct {
	*raftlog.Log
	core *Core
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.core.state
	hardState := &raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(state.Commit)}
	return hardState, s.core.record.buildConfState(), nil
}

// Snapshot returns an offer without the state; see filterSnapshotOffer.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) { return s.core.buildSnapshotOffer(), nil }

// raftLogger does not format Raft's informational lines, some of which are written for each message.
type raftLogger struct{ *raft.DefaultLogger }

func (raftLogger) Infof(string, ...any) {}
