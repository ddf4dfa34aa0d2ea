package replica

import (
	"math"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const (
	offerIntervalTicks = 2
	fetchRetryTicks    = ticksPerSecond
	// maxOlderOfferCount offers, which take two seconds, let a new leader commit an entry without
	// this member. That saves a second transfer.
	maxOlderOfferCount = 2 * ticksPerSecond / offerIntervalTicks
	// retentionTicks is how long the leader keeps the entries that a silent member needs. At full
	// size, an hour of log is much cheaper than a snapshot.
	retentionTicks = 3600 * ticksPerSecond
)

// snapshotState is the receiver's side of a snapshot. The leader keeps no state for a transfer:
// it repeats an offer until the follower's log connects to its own. The follower pulls
// a checkpoint outside Raft, and passes the next offer to Raft as if it had carried that checkpoint.
// A crash, a lost message or a new leader therefore needs no handling of its own.
type snapshotState struct {
	isFetching, isInstalling bool
	retryAt                  int
	source                   snapshotSource
	// fetchError is the cause of the last fetch's failure, or empty.
	fetchError string
	// staged describes the complete checkpoint in the staged directory.
	staged *Record
	// olderOfferCount counts the offers that were older than staged.
	olderOfferCount int
	// installCount is the number of snapshots that were installed since the start.
	installCount int
	// leaderRetainedIndex is from the last report of a leader. Until the first, the whole log is kept.
	leaderRetainedIndex uint64
}

func (c *Core) repeatSnapshotOffers() {
	if c.now%offerIntervalTicks != 0 {
		return
	}
	for _, member := range c.record.Members {
		// Raft ignores the report unless it is waiting for a snapshot of that member.
		c.node.ReportSnapshot(member.ID, raft.SnapshotFailure)
	}
}

func (c *Core) filterSnapshotOffer(message *raftpb.Message) bool {
	snapshot := &c.snapshot
	offeredIndex := message.GetSnapshot().GetMetadata().GetIndex()
	if message.GetTerm() < c.state.Term || snapshot.isInstalling {
		return false
	}
	if offeredIndex <= c.state.Commit {
		// Raft declines the offer and tells the leader its commit index.
		return true
	}
	offer := decodeSnapshotOffer(message.GetSnapshot())
	if offer.FirstIndex != 0 && offer.Group == c.record.Group && offer.FirstIndex <= c.state.Commit+1 {
		// The leader's log continues this member's, but the leader has not heard of the last install. Raft
		// declines this member's own state, which tells it.
		message.Snapshot = c.record.buildSnapshot()
		return true
	}
	if snapshot.staged == nil {
		if !snapshot.isFetching && c.now >= snapshot.retryAt {
			snapshot.isFetching = true
			c.output.FetchAddress = snapshot.source.chooseAddress(c.now, offer, c.getAddress(message.GetFrom()))
		}
		return false
	}
	staged := *snapshot.staged
	if offeredIndex < staged.Applied.Index {
		// The checkpoint may come from a follower or an earlier leader, and this leader may need this member in
		// order to commit as far. Only a checkpoint of its own helps then.
		snapshot.olderOfferCount++
		if snapshot.olderOfferCount >= maxOlderOfferCount {
			snapshot.staged, snapshot.source.failureCount = nil, maxSourceFailureCount
		}
		return false
	}
	if !snapshot.source.isConfirmedBy(offer, staged) {
		c.config.Logger.Warn("discarding a snapshot that is not known to be part of the leader's log",
			"index", staged.Applied.Index, "term", staged.Applied.Term)
		snapshot.staged, snapshot.source.failureCount = nil, maxSourceFailureCount
		return false
	}
	// The offer proves that this leader has committed the staged entry. No apply may be pending,
	// because it would run against the new state.
	if c.appends.count > 0 || c.applies.count > 0 {
		return false
	}
	message.Snapshot = staged.buildSnapshot()
	if findMemberByID(staged.Members, c.state.ID) < 0 {
		// A resumed transfer is older than this member's ID. The log will add it as a learner.
		confState := message.GetSnapshot().GetMetadata().GetConfState()
		confState.Learners = append(confState.Learners, c.state.ID)
	}
	// Step fails only for responses.
	_ = c.node.Step(message)
	c.collectReady()
	snapshot.staged = nil
	return false
}

// CompleteFetch takes the outcome of the copy that Output.FetchAddress asked for.
func (c *Core) CompleteFetch(staged Record, err error) {
	c.snapshot.isFetching, c.snapshot.fetchError = false, ""
	if err != nil {
		c.snapshot.fetchError = strings.ToValidUTF8(err.Error(), "?")
		c.config.Logger.Warn("the snapshot transfer failed and will be resumed", "error", err)
		c.snapshot.retryAt = c.now + fetchRetryTicks
		c.snapshot.source.recordFailure(c.now, err)
		return
	}
	c.snapshot.staged, c.snapshot.olderOfferCount = &staged, 0
}

// beginInstall runs when Raft has accepted the staged checkpoint.
func (c *Core) beginInstall() *Record {
	c.snapshot.isInstalling = true
	c.lastEntry = c.snapshot.staged.Applied
	c.history = model.NewHistory(c.lastEntry)
	return c.snapshot.staged
}

func (c *Core) completeInstall(record Record) {
	c.config.Logger.Info("installed a snapshot", "index", record.Applied.Index)
	c.snapshot.isInstalling, c.snapshot.source = false, snapshotSource{}
	c.snapshot.installCount++
	c.health.checksums.startedIndex, c.health.isCorrupt = 0, false
	c.health.checksums.last = wire.StateChecksum{}
	c.history = c.log.GetHistory()
	c.setRecord(record)
	c.storeDivergence(false)
}

// GetRetainedIndex returns the index after which other members may still need this member's log. A follower
// keeps what its leader keeps, or an election would make a member download its snapshot again.
func (c *Core) GetRetainedIndex() uint64 {
	if c.role != raft.StateLeader {
		return c.snapshot.leaderRetainedIndex
	}
	retainedIndex := uint64(math.MaxUint64)
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != c.state.ID && c.now-max(c.getPeer(id).heardAt, c.election.leaderSince) < retentionTicks {
			retainedIndex = min(retainedIndex, progress.Match)
		}
	})
	return retainedIndex
}

func (c *Core) noteRetainedIndex(report wire.MemberReport) {
	if report.RetainedIndex != nil {
		c.snapshot.leaderRetainedIndex = *report.RetainedIndex
	} else if report.IsLeader {
		c.snapshot.leaderRetainedIndex = math.MaxUint64
	}
}

// IsUsingStagedDirectory reports whether a checkpoint is being fetched, held or installed.
func (c *Core) IsUsingStagedDirectory() bool {
	return c.snapshot.isFetching || c.snapshot.staged != nil || c.snapshot.isInstalling || c.recovery.isBootstrapping
}
