package simulation

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/clustertime"
	"photostore/internal/meta/commit"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
)

const (
	indexCacheBytes     = 2 << 20
	checkpointDirectory = "checkpoint"
	probeTimeout        = time.Second
	truncationInterval  = time.Second
)

// metaNode is a metadata host and its disk.
type metaNode struct {
	*host
	disk *vfs.MemFS
	// oldDisk is the copy to which a rollback returns.
	oldDisk *vfs.MemFS
	// running is nil while the node is stopped.
	running *metaProcess
	// wasRolledBack makes the node receive a witness at every tick. Without a reachable peer or
	// witness a rollback is undetectable, and so is outside the promise.
	wasRolledBack bool
	// isKeptStopped is set for a member of a group that a restore on other hosts replaces.
	isKeptStopped bool
	// discardDelay stalls the disk from the next request to discard the state.
	discardDelay time.Duration
}

// metaProcess drives the production Raft core and index, as packages consensus and metanode do.
type metaProcess struct {
	*process
	node *metaNode
	// disk differs from node.disk after drawPowerCut.
	disk       *vfs.MemFS
	index      *index.Index
	storage    *replica.Storage
	core       *replica.Core
	leadership *leadership
	commits    *commit.Core
	stamper    clustertime.Stamper
	// status is the last result of getStatus.
	status replica.GroupStatus
	// proposedIndex receives the log index of the commit that is being proposed.
	proposedIndex *model.LogIndex
	// indexesByBatch has that receiver for each unanswered commit, by the address of its batch. A commit that waits for
	// room in the recovery log is proposed after later ones have arrived.
	indexesByBatch map[*byte]*model.LogIndex
	createdGroup   uint64
	// Only one of a restore and a snapshot transfer uses the staged directory.
	isRestoring, isFetching bool
	// logGrewAt is that of consensus.Node.
	logGrewAt time.Time

	appends          []replica.AppendTask
	applies          []replica.ApplyTask
	diskStalledUntil time.Duration
	// isPowerCut ends the process after the current step, whose remaining writes are lost.
	isPowerCut bool
	// earlierStatus, unless nil, is what a quorum read saw before its goroutine was descheduled.
	earlierStatus *replica.Status
}

// observedIndex shows the oracle every proposal that a member applies.
type observedIndex struct {
	*index.Index
	member *metaProcess
}

// Apply implements replica.StateMachine.
func (o observedIndex) Apply(proposals []model.Proposal, position model.AppliedPosition) ([][]byte, error) {
	previous := o.GetPosition()
	results, err := o.Index.Apply(proposals, position)
	if err == nil {
		o.member.oracle.observeApply(o.member, previous, position, proposals, results)
	}
	return results, err
}

// Install implements replica.StateMachine. The power may fail just before it, or just after it.
func (o observedIndex) Install(directory string) error {
	o.member.drawPowerCut(o.member.interruptionRate)
	defer o.member.drawPowerCut(o.member.interruptionRate)
	return o.Index.Install(directory)
}

// Sync implements replica.StateMachine. The power may fail before the log is truncated. A
// truncation is far more frequent than an install, and so is interrupted less often.
func (o observedIndex) Sync() error {
	defer o.member.drawPowerCut(o.member.interruptionRate / 10)
	return o.Index.Sync()
}

func (m *metaProcess) drawPowerCut(probability float64) {
	if !m.isPowerCut && m.drawChance(probability) {
		m.isPowerCut, m.node.disk = true, cloneSyncedData(m.node.disk)
	}
}

func (s *simulation) findMetaNode(name string) *metaNode {
	nodes := s.listKnownMetaNodes()
	return nodes[slices.IndexFunc(nodes, func(node *metaNode) bool { return node.name == name })]
}

// listKnownMetaNodes returns the nodes whose addresses the clients have.
func (s *simulation) listKnownMetaNodes() []*metaNode {
	return append(slices.Clip(s.metaNodes), s.formerMetaNodes...)
}

func (s *simulation) startMetaNode(node *metaNode) {
	m := &metaProcess{process: s.startProcess(node.host), node: node, disk: node.disk}
	m.logGrewAt = m.readMonotonicClock()
	logger := s.newLogger(node.name)
	var err error
	m.index, err = index.Open(index.Config{
		Directory: "index", FS: node.disk, CacheBytes: indexCacheBytes, Logger: logger,
		Tuning: index.Tuning{RecentKeyCount: s.recentKeyCount},
	})
	requireSuccess(err, "open the index of "+node.name)
	m.storage, err = replica.OpenStorage(node.disk, "raft", observedIndex{m.index, m}, logger)
	requireSuccess(err, "open the log of "+node.name)
	m.core = replica.NewCore(replica.Config{
		Name: node.name, Address: node.name, Random: s.random, Logger: logger,
	}, m.storage)
	m.afterStep, node.running = m.dispatchOutput, m
	m.repeatEvery(replica.TickInterval, func() {
		if node.wasRolledBack {
			m.core.ObserveWitness(s.oracle.witness)
		}
		m.core.Tick()
	})
	m.repeatEvery(truncationInterval, m.truncateLog)
	m.startCommitCore()
}

// truncateLog keeps the entries that no segment has, but like those of a slow member only within a limit. The limit
// is so low that the segments need the tail files, unless the run depends on restores.
func (m *metaProcess) truncateLog() {
	retainedIndex, maxBytes := m.core.GetRetainedIndex(), 4*m.retainedLogBytes
	if m.losesGroup {
		maxBytes = math.MaxInt32
	}
	retainedIndex = min(retainedIndex, m.index.GetRecoveryChain().Newest.Last.Index)
	storedIndex := uint64(m.commits.GetStoredIndex())
	requireSuccess(m.storage.TruncateLog(retainedIndex, storedIndex, m.retainedLogBytes, maxBytes), "truncate the log")
}

func (m *metaProcess) completeBootstrap(record replica.Record) {
	m.createdGroup, m.logGrewAt = record.Group, m.readMonotonicClock()
	m.core.CompleteBootstrap(record)
}

// stageFiles copies the checkpoint in files to the staged directory.
func (m *metaProcess) stageFiles(files vfs.FS) {
	staged := m.storage.GetStagedDirectory()
	requireSuccess(m.disk.RemoveAll(staged), "remove the staged checkpoint")
	_, err := vfs.Clone(files, m.disk, checkpointDirectory, staged, vfs.CloneSync)
	requireSuccess(err, "stage a checkpoint")
}

// stopMetaNode drops the queued tasks and, in a power loss, the writes that were not synced.
func (s *simulation) stopMetaNode(node *metaNode, isPowerLoss bool) {
	m := node.running
	if m == nil {
		return
	}
	m.stopProcess()
	node.running = nil
	if isPowerLoss {
		node.disk = cloneSyncedData(node.disk)
	}
	requireSuccess(errors.Join(m.storage.Close(), m.index.Close()), "close "+node.name)
}

func cloneSyncedData(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

func (m *metaProcess) dispatchOutput() {
	if m.isPowerCut {
		m.countPath(pathMemberInterrupted)
		m.crashMetaNode(m.node, true)
		return
	}
	output := m.core.TakeOutput()
	if len(m.appends) == 0 && len(output.Appends) > 0 {
		m.runAfter(m.drawDiskDelay(m.diskStalledUntil), m.executeAppends)
	}
	if len(m.applies) == 0 && len(output.Applies) > 0 {
		m.runAfter(m.drawDiskDelay(0), m.executeApplies)
	}
	m.appends, m.applies = append(m.appends, output.Appends...), append(m.applies, output.Applies...)
	if proposals := output.ListProposals(0, math.MaxUint64); m.isPrefetching && len(proposals) > 0 {
		m.countPath(pathPrefetch)
		m.index.Prefetch(proposals)
	}
	for _, envelope := range output.Messages {
		if m.interceptMessage == nil || !m.interceptMessage(m, envelope) {
			m.sendEnvelope(envelope)
		}
	}
	for _, member := range output.Probes {
		m.probeMember(member)
	}
	if output.FetchAddress != "" {
		m.fetchSnapshot(m.findMetaNode(output.FetchAddress))
	}
	for _, callback := range output.Callbacks {
		m.runAfter(0, callback)
	}
	status := m.getStatus().Status
	m.oracle.observeStatus(m.host.name, status, output.Messages)
	m.followLeadership(status.IsLeader, status.Term)
}

func (m *metaProcess) sendEnvelope(envelope replica.Envelope) {
	receiver := m.findMetaNode(envelope.Address)
	m.sendMessage(receiver.host, func() {
		if replica.CarriesLogEntries(envelope.Message) {
			receiver.running.logGrewAt = receiver.running.readMonotonicClock()
		}
		receiver.running.core.Step(m.host.name, proto.CloneOf(envelope.Message))
	}, nil)
}

// drawDiskDelay returns the duration of a write that cannot start before stalledUntil.
func (s *simulation) drawDiskDelay(stalledUntil time.Duration) time.Duration {
	limit := 2 * time.Millisecond
	if s.drawChance(s.lateRate) {
		limit = 300 * time.Millisecond
	}
	return max(0, stalledUntil-s.now) + s.drawDuration(0, limit)
}

func (m *metaProcess) executeAppends() {
	tasks := m.appends
	m.appends = nil
	requireSuccess(m.storage.Append(tasks), "append to the log of "+m.host.name)
	m.core.CompleteAppend(tasks)
}

// executeApplies starts each waiting task before it finishes the first, as the pipeline of a busy member does.
func (m *metaProcess) executeApplies() {
	var startedApplies []*replica.StartedApply
	for tasks := range slices.Chunk(m.applies, (len(m.applies)+1)/2) {
		started, err := m.storage.StartApply(tasks)
		requireSuccess(err, "start to apply the log of "+m.host.name)
		startedApplies = append(startedApplies, started)
	}
	m.applies = nil
	for _, started := range startedApplies {
		m.finishApply(started)
	}
}

func (m *metaProcess) finishApply(started *replica.StartedApply) {
	result, err := m.storage.FinishApply(started)
	requireSuccess(err, "apply the log of "+m.host.name)
	for _, task := range result.Checksums {
		value, err := task.Compute(context.Background())
		requireSuccess(err, "compute the state checksum")
		checksum := wire.StateChecksum{Index: task.Index, Value: value}
		m.oracle.observeChecksum(m, checksum)
		m.core.CompleteChecksum(checksum)
	}
	m.core.CompleteApply(result)
}

func (m *metaProcess) probeMember(member model.Member) {
	receiver, report := m.findMetaNode(member.Address), m.core.GetReport()
	startCall(m.process, receiver.host, probeTimeout,
		func(respond func(wire.MemberReport, error)) { respond(receiver.running.core.HandleProbe(report), nil) },
		func(received reply[wire.MemberReport]) {
			if received.err == nil {
				m.core.HandleProbeReply(member, received.response)
			} else if errors.Is(received.err, errRefused) {
				m.core.HandleProbeRefusal(member)
			}
		})
}

// snapshot is a checkpoint in transit.
type snapshot struct {
	files  vfs.FS
	record replica.Record
}

func (m *metaProcess) fetchSnapshot(source *metaNode) {
	if m.isRestoring { // The restore holds the staged directory.
		m.runAfter(retryDelay, func() { m.fetchSnapshot(source) })
		return
	}
	m.isFetching = true
	startCall(m.process, source.host, requestTimeout,
		func(respond func(snapshot, error)) { respond(source.running.createSnapshot()) },
		func(received reply[snapshot]) {
			if received.err == nil {
				m.stageFiles(received.response.files)
			}
			m.logGrewAt, m.isFetching = m.readMonotonicClock(), false
			m.core.CompleteFetch(received.response.record, received.err)
		})
}

func (m *metaProcess) createSnapshot() (snapshot, error) {
	if !m.core.GetStatus().IsInitialized {
		return snapshot{}, model.Errorf(model.CodeUnavailable, "%s has no state", m.host.name)
	}
	requireSuccess(m.disk.RemoveAll(checkpointDirectory), "remove the previous checkpoint")
	position, err := m.storage.Checkpoint(checkpointDirectory)
	requireSuccess(err, "create a checkpoint")
	files := vfs.NewMem()
	_, err = vfs.Clone(m.disk, files, checkpointDirectory, checkpointDirectory)
	requireSuccess(err, "copy a checkpoint")
	record, err := replica.DecodeRecord(position)
	return snapshot{files, record}, err
}
