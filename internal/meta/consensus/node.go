// Package consensus runs one member of the metadata group: a replica.Core on a real clock, network
// and disk.
//
// There is no event loop. The goroutine that has an input locks the core, passes the input and
// dispatches the output, so a message or a read costs no hand-off between goroutines. Workers
// do the blocking work: one appends to the log, and a pipeline of three applies to the state machine.
package consensus

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/consensus/slowness"
)

const (
	// defaultRetainedLogBytes covers about a minute of the peak write rate.
	defaultRetainedLogBytes = 256 << 20
	// handoverTimeout bounds the wait for a successor in Close.
	handoverTimeout = 2 * time.Second
)

var errClosed = errors.New("the metadata node is shutting down")

// StateMachine is the state that the group replicates.
type StateMachine = replica.StateMachine

// Config configures a Node. It names no peers: they come from Bootstrap, or contact the node.
type Config struct {
	Name string
	// Address is where the other members and the clients reach Server.
	Address string
	// Directory holds the log and the checkpoints. It is on the file system of the state machine.
	Directory string
	// FS defaults to the operating system's file system.
	FS           vfs.FS
	StateMachine StateMachine
	// Verifier verifies a checkpoint of StateMachine.
	Verifier    checkpoint.Verifier
	StageBackup StageFunc
	// CheckServing returns nil if the group of the leader at address answers reads.
	CheckServing func(ctx context.Context, address string) error
	// Server gets the raft.* methods. The caller starts it after Open and closes it after Close.
	Server      *rpc.Server
	Credentials *rpc.Credentials
	Logger      *slog.Logger
	Metrics     prometheus.Registerer

	// RetainedLogBytes is how much of the log is kept when no member needs it. Zero means 256 MiB.
	RetainedLogBytes uint64
	// ReserveBytes is the free space below which the disk is nearly full. Zero derives it from the disk's size.
	ReserveBytes uint64
	// Prefetch, unless nil, gets proposals before StateMachine.Apply does, concurrently with every call
	// of the state machine. It may miss some or get some that are never committed, and must not change the state.
	Prefetch func([]model.Proposal)
	// GetLineage is replica.Config.GetLineage.
	GetLineage func() (_ model.ClusterID, _ model.Lineage, isClosed bool)
	// WaitUntilStored, unless nil, returns once a backup or a reader of the log may see the applied entry at index.
	WaitUntilStored func(ctx context.Context, index model.LogIndex) error
	// GetArchivedIndex, unless nil, returns the index after which the recovery log still needs the entries.
	GetArchivedIndex func() model.LogIndex
	// GetStoredIndex, unless nil, returns the index after which the entries may exist only in the members' logs.
	GetStoredIndex func() model.LogIndex
}

// Status is a summary of a Node.
type Status = replica.GroupStatus

// Node is a running member. It is safe for concurrent use.
type Node struct {
	config      Config
	client      *rpc.Client
	storage     *replica.Storage
	checkpoints *checkpoint.Source
	metrics     *metrics
	status      atomic.Pointer[Status]
	// startedApplies has no buffer.
	startedApplies chan startedApply
	// createdGroup is the result of GetCreatedGroup.
	createdGroup atomic.Uint64

	// ctx ends, with its cause, when the node is closed or its disk fails.
	ctx     context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup

	// mutex guards the fields below.
	mutex sync.Mutex
	core  *replica.Core
	// roleChanged is closed and replaced when the leader, the term or the member list changes, or that list is synced.
	roleChanged  chan struct{}
	appends      *workQueue[replica.AppendTask]
	applies      *workQueue[replica.ApplyTask]
	prefetches   *workQueue[model.Proposal]
	applyResults *workQueue[replica.ApplyResult]
	// prefetchedIndex belongs to the last proposal that was pushed to prefetches.
	prefetchedIndex model.LogIndex
	// stopChecksum cancels the checksum in progress and waits for it.
	stopChecksum func()
	// logGrewAt is a time by which this member had received every proposal in its log.
	logGrewAt time.Time

	detectorMutex sync.Mutex
	detector      *slowness.Detector

	// stagedMutex is held while the staged directory is written.
	stagedMutex sync.Mutex
	// fetchTimeout is the call timeout of the next snapshot transfer, under stagedMutex. It is zero before the first.
	fetchTimeout time.Duration
	// receiverID is the checkpoint.Receiver.ID of every snapshot transfer of this process.
	receiverID uint64
	// verificationSlot holds a token while the verification directory is in use.
	verificationSlot chan struct{}
}

// Open starts the member in config.Directory. An empty member waits for Bootstrap or for its group.
func Open(config Config) (*Node, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.RetainedLogBytes = cmp.Or(config.RetainedLogBytes, defaultRetainedLogBytes)
	storage, err := replica.OpenStorage(config.FS, config.Directory, config.StateMachine, config.Logger)
	if err != nil {
		return nil, err
	}
	if err := storage.CheckOwner(config.Name, config.Address); err != nil {
		return nil, errors.Join(err, storage.Close())
	}
	checkpoints, err := checkpoint.NewSource(config.FS, config.FS.PathJoin(config.Directory, checkpointsName),
		storage.Checkpoint)
	if err != nil {
		return nil, errors.Join(err, storage.Close())
	}
	core := replica.NewCore(replica.Config{
		Name: config.Name, Address: config.Address, Logger: config.Logger,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), GetLineage: config.GetLineage,
	}, storage)
	n := &Node{
		config:       config,
		client:       rpc.NewClient(config.Credentials),
		storage:      storage,
		checkpoints:  checkpoints,
		receiverID:   model.DrawID(),
		core:         core,
		roleChanged:  make(chan struct{}),
		appends:      newWorkQueue[replica.AppendTask](),
		applies:      newWorkQueue[replica.ApplyTask](),
		prefetches:   newWorkQueue[model.Proposal](),
		applyResults: newWorkQueue[replica.ApplyResult](),
		stopChecksum: func() {},
		logGrewAt:    storage.TrackAppendTime(),
		detector:     slowness.NewDetector(config.Address),

		startedApplies:   make(chan startedApply),
		verificationSlot: make(chan struct{}, 1),
	}
	if err := config.FS.RemoveAll(n.getVerificationDirectory()); err != nil {
		n.client.Close()
		return nil, errors.Join(err, storage.Close())
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.status.Store(&Status{})
	n.metrics = newMetrics(config.Metrics, n)
	n.registerHandlers(config.Server)
	n.publishStatus()
	n.workers.Go(func() { runQueue(n, n.appends, n.executeAppends) })
	n.workers.Go(func() { runQueue(n, n.applies, n.startApplies) })
	n.workers.Go(n.finishApplies)
	n.workers.Go(func() { runQueue(n, n.applyResults, n.completeApplies) })
	n.workers.Go(func() { runQueue(n, n.prefetches, n.executePrefetches) })
	n.workers.Go(n.runTicker)
	n.workers.Go(n.runMaintenance)
	n.workers.Go(n.watchLeaders)
	n.workers.Go(n.keepConnectionsOpen)
	n.workers.Go(n.pingVoters)
	n.workers.Go(n.handOverWhileSlow)
	return n, nil
}

// updateCore passes one input to the core and dispatches the output. It does nothing, and returns
// an error, once the node has stopped.
func (n *Node) updateCore(update func(*replica.Core)) error {
	n.mutex.Lock()
	if n.ctx.Err() != nil {
		n.mutex.Unlock()
		return n.newStoppedError(model.CodeUnavailable)
	}
	update(n.core)
	output := n.core.TakeOutput()
	// The status comes first, so that whoever receives a result finds a witness that covers it.
	n.publishStatus()
	n.appends.push(output.Appends)
	n.applies.push(output.Applies)
	n.queuePrefetches(&output)
	for _, envelope := range output.Messages {
		n.sendMessage(envelope)
	}
	for _, member := range output.Probes {
		report := n.core.GetReport()
		n.workers.Go(func() { n.probeMember(member, &report) })
	}
	if output.FetchAddress != "" {
		n.workers.Go(func() { n.fetchSnapshot(output.FetchAddress) })
	}
	n.mutex.Unlock()
	for _, callback := range output.Callbacks {
		callback()
	}
	return nil
}

// queryCore is updateCore for an input that has a result.
func queryCore[Result any](n *Node, query func(*replica.Core) (Result, error)) (result Result, err error) {
	stoppedErr := n.updateCore(func(core *replica.Core) { result, err = query(core) })
	return result, cmp.Or(stoppedErr, err)
}

func (n *Node) publishStatus() {
	previous := n.status.Load()
	current := n.core.GetGroupStatus(*previous)
	if previous.Status == current.Status {
		return
	}
	n.status.Store(new(current))
	hasNewMembers := current.MembershipIndex != previous.MembershipIndex
	hasNewLeader := current.Leader != previous.Leader || current.IsLeader != previous.IsLeader
	hasSyncedMembers := previous.IsSyncingMembership && !current.IsSyncingMembership
	if hasNewMembers || hasSyncedMembers || hasNewLeader || current.Term != previous.Term {
		close(n.roleChanged)
		n.roleChanged = make(chan struct{})
	}
}

// GetStatus returns the current summary without locking.
func (n *Node) GetStatus() Status { return *n.status.Load() }

// waitForStatus returns the first status that satisfies isExpected, which may depend only on the
// leader, the term, the member list and IsSyncingMembership.
func (n *Node) waitForStatus(ctx context.Context, isExpected func(Status) bool) (Status, error) {
	for {
		n.mutex.Lock()
		status, changed := n.GetStatus(), n.roleChanged
		n.mutex.Unlock()
		if isExpected(status) {
			return status, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return status, ctx.Err()
		case <-n.ctx.Done():
			return status, n.newStoppedError(model.CodeUnavailable)
		}
	}
}

// WaitForLeadership returns when this member leads and has applied every entry of earlier terms.
// The returned context ends with that leadership, or with ctx.
func (n *Node) WaitForLeadership(ctx context.Context) (context.Context, error) {
	elected, err := n.waitForStatus(ctx, func(status Status) bool { return status.IsLeader && n.ctx.Err() == nil })
	if err != nil {
		return nil, err
	}
	// The goroutine of deriveContext cancels the context.
	termCtx, _ := n.deriveContext(ctx, func(status Status) bool {
		return !status.IsLeader || status.Term != elected.Term
	})
	return termCtx, nil
}

// deriveContext returns a context that ends with parent, with the node, or when the status satisfies
// hasEnded, which is restricted as in waitForStatus.
func (n *Node) deriveContext(parent context.Context, hasEnded func(Status) bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		_, _ = n.waitForStatus(ctx, hasEnded) // Every error also ends the context.
	}()
	return ctx, cancel
}

// Propose replicates data and returns the result of its application on this member, the leader.
// After model.CodeOutcomeUnknown the proposal may still be applied. After any other error it is not.
func (n *Node) Propose(ctx context.Context, data []byte) ([]byte, model.LogIndex, error) {
	return n.awaitProposal(ctx, func(core *replica.Core, done replica.ProposalCallback) { core.Propose(data, done) })
}

// ProposeInOrder implements commit.Member. done is not called if the node stops after the proposal.
func (n *Node) ProposeInOrder(buildData func(term uint64, logGrewAt time.Time) []byte, done replica.ProposalCallback) {
	if err := n.extendLog(func(core *replica.Core) {
		core.Propose(buildData(n.status.Load().Term, n.logGrewAt), done)
	}); err != nil {
		done(nil, 0, err)
	}
}

// Read is ReadBarrier with a callback, which is not called if the node stops meanwhile.
func (n *Node) Read(done func(error)) {
	if err := n.updateCore(func(core *replica.Core) { core.Read(done) }); err != nil {
		done(err)
	}
}

// Fence is replica.Core.Fence.
func (n *Node) Fence(fence model.Fence) {
	_ = n.updateCore(func(core *replica.Core) { core.Fence(fence) }) // A stopped node answers nothing either.
}

// SetTrust is replica.Core.SetTrust.
func (n *Node) SetTrust(term uint64, trust replica.Trust) {
	_ = n.updateCore(func(core *replica.Core) { core.SetTrust(term, trust) }) // A stopped node leads no term.
}

// GetStorage returns the storage, for its methods that may be called at any time.
func (n *Node) GetStorage() *replica.Storage { return n.storage }

// extendLog is updateCore for an update that may add proposals to the log.
func (n *Node) extendLog(update func(*replica.Core)) error {
	return n.updateCore(func(core *replica.Core) {
		update(core)
		n.logGrewAt = time.Now()
	})
}

func (n *Node) awaitProposal(
	ctx context.Context, submit func(*replica.Core, replica.ProposalCallback),
) ([]byte, model.LogIndex, error) {
	type outcome struct {
		result []byte
		index  model.LogIndex
		err    error
	}
	outcomes := make(chan outcome, 1)
	done := func(result []byte, index model.LogIndex, err error) { outcomes <- outcome{result, index, err} }
	if err := n.extendLog(func(core *replica.Core) { submit(core, done) }); err != nil {
		return nil, 0, err
	}
	select {
	case outcome := <-outcomes:
		return outcome.result, outcome.index, outcome.err
	case <-ctx.Done():
		return nil, 0, model.Errorf(model.CodeOutcomeUnknown, "the proposal was not applied in time: %w", ctx.Err())
	case <-n.ctx.Done():
		return nil, 0, n.newStoppedError(model.CodeOutcomeUnknown)
	}
}

// ReadBarrier returns nil once this member's state machine reflects every proposal that completed,
// on any member, before the call. It fails within about one second otherwise.
func (n *Node) ReadBarrier(ctx context.Context) error {
	outcomes := make(chan error, 1)
	n.Read(func(err error) { outcomes <- err })
	select {
	case err := <-outcomes:
		return err
	case <-ctx.Done():
		return model.Errorf(model.CodeUnavailable, "the read was not confirmed in time: %w", ctx.Err())
	case <-n.ctx.Done():
		return n.newStoppedError(model.CodeUnavailable)
	}
}

// CheckReady returns nil if this member can answer reads.
func (n *Node) CheckReady() error { return n.ReadBarrier(n.ctx) }

// ObserveWitness takes the newest committed entry that a client has seen (invariant I8).
func (n *Node) ObserveWitness(witness model.Witness) {
	_ = n.CheckWitness(witness) // Only the effect on the core matters.
}

// CheckWitness is replica.Core.CheckWitness. It takes no lock for a witness of the current term.
func (n *Node) CheckWitness(witness model.Witness) error {
	status := n.status.Load()
	isApplied := witness.Term == status.Witness.Term && witness.Index <= status.Witness.Index
	if !status.IsFenced && (isApplied || witness.Group == 0) {
		return nil
	}
	_, err := queryCore(n, func(core *replica.Core) (struct{}, error) { return struct{}{}, core.CheckWitness(witness) })
	return err
}

// CheckDiskSpace returns model.CodeDiskFull if the disk of any voter is nearly full. Only the
// leader knows about the other members.
func (n *Node) CheckDiskSpace() error {
	if name := n.status.Load().LowDiskMember; name != "" {
		return model.Errorf(model.CodeDiskFull, "the disk of metadata node %s is nearly full", name)
	}
	return nil
}

// ListMembers returns the leader's view of the group, or nil if this member does not lead.
func (n *Node) ListMembers() []statusapi.MetaNodeStatus {
	members, _ := n.listMembers()
	var statuses []statusapi.MetaNodeStatus
	for _, member := range members {
		statuses = append(statuses, statusapi.MetaNodeStatus{
			Name: member.Name, Address: member.Address, Role: member.GetRole(),
			IsUp: member.IsReachable, LagEntries: member.LagEntries,
			Problem: member.DescribeProblem(), Slowness: member.Slowness,
		})
	}
	return statuses
}

// Done is closed when the node has stopped, because of Close or of a storage error.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns the reason why Done is closed.
func (n *Node) Err() error { return context.Cause(n.ctx) }

func (n *Node) newStoppedError(code model.Code) error {
	return model.Errorf(code, "%s has stopped: %w", n.config.Name, n.Err())
}

func (n *Node) isFollowing(status Status) bool {
	return status.Leader != "" && status.Leader != n.config.Address
}

// Close transfers leadership, if this member has it, and stops. The node does not use the state
// machine afterwards.
func (n *Node) Close() error {
	isTransferring, _ := queryCore(n, func(core *replica.Core) (bool, error) { return core.StartDraining(), nil })
	if isTransferring {
		ctx, cancel := context.WithTimeout(n.ctx, handoverTimeout)
		defer cancel()
		if _, err := n.waitForStatus(ctx, n.isFollowing); err != nil {
			n.config.Logger.Warn("stopping without a successor", "error", err)
		}
	}
	// Under the lock, so that no worker starts after the stop.
	n.mutex.Lock()
	n.stop(errClosed)
	n.mutex.Unlock()
	n.workers.Wait()
	n.client.Close()
	return n.storage.Close()
}
