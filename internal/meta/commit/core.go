package commit

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"photostore/internal/cluster/arrivals"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/quorumread"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/ring"
	"photostore/internal/meta/consensus/replica"
)

// TickInterval is the time between two calls of Core.Tick, or of Search.Advance.
const TickInterval = 25 * time.Millisecond

// Member is the Raft member of this process. No method waits for another process.
type Member interface {
	// GetStatus returns the status that the replica.Core had after its last output.
	GetStatus() replica.GroupStatus
	// GetCreatedGroup returns the last group that this process has created on an operator's request, or zero.
	GetCreatedGroup() uint64

	// The following methods are those of replica.Core. They may call back into the Core.

	CheckWitness(model.Witness) error
	Read(done func(error))
	Fence(model.Fence)
	SetTrust(term uint64, trust replica.Trust)
	// ProposeInOrder calls buildData with the current term, in the order of the log and never concurrently.
	// Every earlier proposal in the log had reached this member by logGrewAt.
	ProposeInOrder(buildData func(term uint64, logGrewAt time.Time) []byte, done replica.ProposalCallback)
}

// Storage is the part of replica.Storage that a Core reads.
type Storage interface {
	GetHistory() model.History
	GetChanges() *quorumread.ChangeTable
	ReadEntries(after, through, maxBytes uint64) ([]model.LogEntry, error)
}

// Index is the part of the applied index that a Core reads. It is never behind Member.GetStatus.
type Index interface {
	GetState() indexquery.State
	GetMap() *ring.Map
	GetSettings() model.Settings
	GetLogNodes() (*indexcmd.LogNodes, model.LogIndex)
	ListRecentPlacements() indexcmd.RecentPlacements
	GetNewestSegment(previous model.LogIndex) recoverylog.SegmentRef
	ListDataKeys() []model.DataKey
	ListEffects(model.Proposal) []indexcmd.Effect
}

// Config connects a Core to its process.
type Config struct {
	// Address is that of this member.
	Address string
	Member  Member
	Storage Storage
	Index   Index
	// Network may call Done on any goroutine, and before it returns.
	Network   Network
	ReadClock func() time.Time
	// ScheduleTick, unless nil, causes a further call of Tick after delay. It does not block.
	ScheduleTick func(delay time.Duration)
	// RequestSegment, unless nil, is called when Core.GetTailUsage reaches wire.FillingShare. It does not block.
	RequestSegment func()
	// TransferLeadership, unless nil, starts a transfer to the voter at address. It does not block.
	TransferLeadership func(address string)
	// RecordCommit, unless nil, gets the times of a batch until it was applied, and from then until it was stored.
	RecordCommit func(applyTime, storeTime time.Duration)
	Random       *rand.Rand
	Logger       *slog.Logger
	// StampBatch returns what to propose in term for the batch of a wire.CommitRequest, or the reason for a refusal.
	StampBatch func(term uint64, batch []byte, clientTime int64) ([]byte, error)
}

// Core is safe for concurrent use. It holds no lock while it calls a callback, the Network, or a method of the Member
// that can call back. Each callback runs exactly once, unless the Member stops or the ticks end.
type Core struct {
	config Config
	// stored is the newest entry that this process knows to be stored. That is a lasting fact, even in a member
	// whose log is not confirmed.
	stored atomic.Pointer[model.Witness]
	// published lets the common requests avoid the mutex.
	published atomic.Pointer[summary]
	// storedHeader is that of the last frame that this process has stored, or nil.
	storedHeader atomic.Pointer[recoverylog.FrameHeader]
	// configSample and baseChanges may be nil. They are replaced under the mutex.
	configSample atomic.Pointer[configSample]
	baseChanges  atomic.Pointer[baseChanges]
	// arrivals is used only inside Member.ProposeInOrder.
	arrivals  arrivals.Table
	admission admission

	mutex sync.Mutex
	// deferred runs after the mutex is released.
	deferred []func()
	// status was read when the mutex was taken. All other fields belong to its group.
	status  replica.GroupStatus
	memory  memory
	waiters []waiter
	// copiedIndex ends the entries of which the data nodes hold a frame or a witness. It differs from the stored
	// index only around a time without log nodes.
	copiedIndex model.LogIndex
	// leadership is nil unless status.IsLeader.
	leadership *leadership
	witnesses  witnessWriter
	// reports holds what each disk's last heartbeat to this process has stated.
	reports map[model.DiskID]diskReport
	// placementHistory tells a leader which data nodes a later search would wait for.
	placementHistory placementHistory
	// nextBaseReadAt belongs to readBaseChanges.
	nextBaseReadAt time.Time
	// electionSearch looks for the end of the log while a restarted member knows no leader.
	electionSearch       *Search
	hasInformedElections bool
}

// summary is immutable.
type summary struct {
	group, confirmedTerm uint64
	// problem is a lasting reason why the present term is not confirmed, or why its entries are not stored.
	problem error
	// writableTerm is the term that this member leads, if it takes clients' commits. Otherwise writeRefusal is set.
	writableTerm uint64
	writeRefusal error
}

// New returns the core of a process that has just started.
func New(config Config) *Core {
	c := &Core{config: config}
	c.resetGroup()
	c.published.Store(&summary{writeRefusal: errNotLeader})
	return c
}

var errNotLeader error = model.Errorf(model.CodeNotLeader, "this metadata node is not the leader")

func (c *Core) resetGroup() {
	c.stored.Store(&model.Witness{})
	c.storedHeader.Store(nil)
	c.configSample.Store(nil)
	c.baseChanges.Store(nil)
	c.memory, c.copiedIndex, c.leadership, c.reports = memory{}, 0, nil, map[model.DiskID]diskReport{}
	c.placementHistory = placementHistory{}
	c.witnesses = witnessWriter{sender: newSender(c.config.ReadClock, c.config.Random, c.locateNode)}
}

// Tick must be called about every TickInterval. A further call, as after an election, only saves time.
func (c *Core) Tick() {
	c.update(func() {
		c.recordPlacement()
		c.sampleConfig()
		c.readBaseChanges()
	})
}

// update runs change under the mutex, and then does everything that has become due.
func (c *Core) update(change func()) {
	c.runLocked(func() {
		change()
		if c.leadership != nil {
			c.leadership.advance()
		} else {
			c.informElections()
			c.pollOldLeader()
		}
		c.advanceWitnesses()
		c.publishSummary()
		c.advanceAdmission()
		c.releaseWaiters()
	})
}

func (c *Core) runLocked(function func()) {
	c.mutex.Lock()
	previous := c.status
	c.status = c.config.Member.GetStatus()
	if c.status.Witness.Group != previous.Witness.Group {
		c.resetGroup()
	}
	if !c.status.IsLeader {
		c.leadership = nil
	} else if c.leadership == nil || c.leadership.term != c.status.Term {
		c.leadership = newLeadership(c)
	}
	function()
	deferred := c.deferred
	c.deferred = nil
	c.mutex.Unlock()
	for _, function := range deferred {
		function()
	}
}

func (c *Core) runAfterUnlock(function func()) { c.deferred = append(c.deferred, function) }

// startCall is a Network for code that holds the mutex. Done runs inside update.
func (c *Core) startCall(call Call) {
	if done, group := call.Done, c.status.Witness.Group; done != nil {
		call.Done = func(response any, err error) {
			c.update(func() {
				if c.status.Witness.Group == group {
					done(response, err)
				}
			})
		}
	}
	c.runAfterUnlock(func() { c.config.Network(call) })
}

func (c *Core) publishSummary() {
	next := summary{group: c.status.Witness.Group, writeRefusal: errNotLeader}
	if l := c.leadership; l != nil {
		if next.problem, next.writeRefusal = l.assessProblems(); next.writeRefusal == nil {
			next.writableTerm = l.term
		}
		l.pushProgress(next.problem)
		l.reportTrust()
	} else if c.memory.problemTerm == c.status.Term {
		next.problem = c.memory.problem
	}
	if next.confirmedTerm = c.memory.confirmed.Term; next != *c.published.Load() {
		c.published.Store(new(next))
	}
}

func (c *Core) getLogNodes() *indexcmd.LogNodes {
	logNodes, _ := c.config.Index.GetLogNodes()
	return logNodes
}

// holdsEntry reports whether the applied log contains entry. It may no longer know the term of an old one.
func (c *Core) holdsEntry(entry model.EntryID, applied model.LogIndex) bool {
	return entry.Index <= uint64(applied) && !c.config.Storage.GetHistory().Contradicts(entry)
}

// CheckIndexesAgree refuses a request while the members' indexes are known to differ. Several members can diverge
// in the same way, through a snapshot or a common defect, so a majority does not show which index is right.
func CheckIndexesAgree(status *replica.GroupStatus) error {
	if status.OutvotedMember == "" {
		return nil
	}
	return model.Errorf(model.CodeUnavailable, "the index of metadata node %[1]s differs from the majority's, "+
		"and either may be wrong; run 'photostore member remove %[1]s' to keep the majority's, "+
		"or restore a backup of %[1]s", status.OutvotedMember)
}
