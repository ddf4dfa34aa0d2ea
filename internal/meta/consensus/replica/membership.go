package replica

import (
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// MaxMemberCount is the size of the largest group.
const MaxMemberCount = 9

// maxPromotionLagTicks is how far a learner may trail the commits when it becomes a voter. Under steady writes it
// always trails by its round trip and its sync.
const maxPromotionLagTicks = 2 * ticksPerSecond

// maxRemovalLagTicks is how much later than the present majority the remaining one may store an entry.
const maxRemovalLagTicks = stallTicks / 2

// unproposedIndex stands for the index of an entry that is not in the log yet.
const unproposedIndex = math.MaxUint64

// BeginBootstrap suspends an empty core and returns the first record of a new group, for
// Storage.CreateGroup or Storage.RestoreGroup. peers are the reports of the other members, and base
// is the last entry of the backup, if there is one. This member is the sole voter, and the others
// join as any learner does.
func (c *Core) BeginBootstrap(peers []wire.MemberReport, base model.EntryID) (Record, error) {
	if err := CheckEmpty(c.GetReport()); err != nil {
		return Record{}, err
	}
	members := []model.Member{NewLearner(c.GetReport())}
	for _, report := range peers {
		err := CheckEmpty(report)
		if err == nil {
			members, err = appendLearner(members, report)
		}
		if err != nil {
			return Record{}, err
		}
	}
	members[0].IsLearner = false
	c.node, c.recovery.isBootstrapping = nil, true
	applied := model.EntryID{Term: base.Term + 1, Index: base.Index + 1}
	return Record{
		Group: c.drawID(), Applied: applied, MembershipIndex: applied.Index,
		Members: members, IsForming: len(members) > 1,
	}, nil
}

// CheckEmpty returns an error unless the sender of report has no state and no group has contacted it.
func CheckEmpty(report wire.MemberReport) error {
	if report.Group != 0 || report.Term != 0 || !report.IsNewID {
		return model.Errorf(model.CodeInvalidRequest,
			"metadata node %s at %s already belongs to a cluster; init and restore need empty nodes",
			report.Name, report.Address)
	}
	return nil
}

// CompleteBootstrap resumes the core after Storage has stored record.
func (c *Core) CompleteBootstrap(record Record) {
	c.recovery.isBootstrapping = false
	c.lastEntry, c.history = record.Applied, c.log.GetHistory()
	c.setRecord(record)
}

func appendLearner(members []model.Member, report wire.MemberReport) ([]model.Member, error) {
	for _, member := range members {
		if member.Name == report.Name || member.Address == report.Address {
			return nil, model.Errorf(model.CodeInvalidRequest,
				"node %q at %s has the name or the address of member %q at %s",
				report.Name, report.Address, member.Name, member.Address)
		}
	}
	if len(members) >= MaxMemberCount {
		return nil, model.Errorf(model.CodeInvalidRequest, "a metadata group has at most %d members", MaxMemberCount)
	}
	return append(slices.Clone(members), NewLearner(report)), nil
}

// NewLearner returns the member that the sender of report becomes when it is added.
func NewLearner(report wire.MemberReport) model.Member {
	return model.Member{ID: report.ID, Name: report.Name, Address: report.Address, IsLearner: true}
}

func (c *Core) canJoin(report wire.MemberReport) bool {
	return report.IsNewID && (report.Group == 0 || report.Group == c.record.Group)
}

// AddMember adds the node that sent report as a learner. The leader promotes it when it has caught
// up. Adding a member again succeeds and changes nothing.
func (c *Core) AddMember(report wire.MemberReport, done ProposalCallback) {
	c.changeMembers(done, func() ([]model.Member, error) {
		if findMemberByID(c.record.Members, report.ID) >= 0 {
			return c.record.Members, nil
		}
		if !c.canJoin(report) {
			return nil, model.Errorf(model.CodeInvalidRequest,
				"node %q at %s belongs to another cluster; start it on an empty directory", report.Name, report.Address)
		}
		return appendLearner(c.record.Members, report)
	})
}

// RemoveMember removes the named member, unless the rest would have no working majority. A leader
// that is asked to remove itself starts a transfer and fails with model.CodeNotLeader. silentIDs names
// the members that have not answered since the request arrived.
//
// A disk without work reports no stall, so that majority must first store an empty entry. See tickRemoval.
func (c *Core) RemoveMember(name string, done ProposalCallback, silentIDs ...uint64) {
	err := c.checkMembershipChange()
	if err == nil {
		_, err = c.listRemainingMembers(name, silentIDs)
	}
	if err != nil {
		c.failProposal(done, err)
		return
	}
	removal := &pendingRemoval{name: name, done: done, probeIndex: c.lastEntry.Index + 1}
	if c.node.Propose(nil) != nil {
		c.failProposal(done, c.newNotLeaderError())
		return
	}
	c.proposals.removal = removal
	c.collectReady()
}

// pendingRemoval waits for a majority of the remaining voters to store the entry at probeIndex.
type pendingRemoval struct {
	name       string
	done       ProposalCallback
	probeIndex uint64
	// lagTicks is the time since the present members committed that entry.
	lagTicks int
}

func (c *Core) tickRemoval() {
	removal := c.proposals.removal
	if removal == nil {
		return
	}
	members, err := c.listRemainingMembers(removal.name, nil)
	voterCount, progress := countVoters(members), c.node.Status().Progress
	storedCount := countVoters(slices.DeleteFunc(members, func(member model.Member) bool {
		return progress[member.ID].Match < removal.probeIndex
	}))
	if c.state.Commit >= removal.probeIndex {
		removal.lagTicks++
	}
	if err == nil && storedCount <= voterCount/2 {
		if removal.lagTicks < maxRemovalLagTicks {
			return
		}
		err = model.Errorf(model.CodeUnavailable,
			"without %q only %d of %d voters have no stalled disk and store new entries in time, which is no majority",
			removal.name, storedCount, voterCount)
	}
	if c.proposals.removal = nil; err != nil {
		c.failProposal(removal.done, err)
		return
	}
	c.proposeRemoval(removal.name, removal.done)
}

func (c *Core) listRemainingMembers(removedName string, silentIDs []uint64) ([]model.Member, error) {
	index := findMemberByName(c.record.Members, removedName)
	if index < 0 {
		return nil, newNoMemberError(removedName)
	}
	members := slices.Delete(slices.Clone(c.record.Members), index, index+1)
	return members, c.checkRemainingMajority(removedName, members, silentIDs)
}

func (c *Core) proposeRemoval(name string, done ProposalCallback) {
	c.changeMembers(done, func() ([]model.Member, error) {
		members, err := c.listRemainingMembers(name, nil)
		if err != nil || name != c.config.Name {
			return members, err
		}
		if err := c.TransferLeadership(""); err != nil {
			return nil, err
		}
		return nil, c.newNotLeaderError()
	})
}

// checkRemainingMajority fails unless members can commit without the member removedName. It returns
// model.CodeUnavailable, which the caller retries, if the cause may end within seconds.
func (c *Core) checkRemainingMajority(removedName string, members []model.Member, silentIDs []uint64) error {
	voterCount := countVoters(members)
	usable := slices.DeleteFunc(slices.Clone(members), func(member model.Member) bool {
		return !c.isReachable(member.ID) || slices.Contains(silentIDs, member.ID)
	})
	if countVoters(usable) <= voterCount/2 {
		code := model.CodeInvalidRequest
		// Followers exchange no Raft messages, so a new leader has heard only from those that elected it.
		if c.now-c.election.leaderSince < maxLeaderTimeoutTicks {
			code = model.CodeUnavailable
		}
		return model.Errorf(code, "without %q only %d of %d voters are reachable, which is no majority",
			removedName, countVoters(usable), voterCount)
	}
	code := model.CodeUnavailable
	usable = slices.DeleteFunc(usable, func(member model.Member) bool {
		return member.ID != c.state.ID && c.now < c.getPeer(member.ID).slowDiskUntil
	})
	if countVoters(usable) <= voterCount/2 {
		code = model.CodeInvalidRequest // A retry would succeed as soon as the slow disk has no work.
	}
	usable = slices.DeleteFunc(usable, func(member model.Member) bool {
		if member.ID == c.state.ID {
			return c.isStalled()
		}
		return c.getPeer(member.ID).report.IsStalled
	})
	if countVoters(usable) <= voterCount/2 {
		return model.Errorf(code,
			"without %q only %d of %d voters are reachable and have no stalled disk, which is no majority",
			removedName, countVoters(usable), voterCount)
	}
	return nil
}

// replaceMember admits the node that answers at the address of member under a new ID. The old ID
// leaves in the same change: it will never vote again, so no majority becomes harder to reach.
func (c *Core) replaceMember(member model.Member, report wire.MemberReport) {
	index := findMemberByID(c.record.Members, member.ID)
	isSameNode := report.Name == member.Name && report.Address == member.Address
	if index < 0 || !isSameNode || !c.canJoin(report) || !c.canChangeMembers() {
		return
	}
	c.config.Logger.Warn("a member returned without its Raft state and rejoins as a learner", "member", member.Name)
	members := slices.Clone(c.record.Members)
	members[index] = NewLearner(report)
	c.proposeMembers(members, ignoreResult)
}

// promoteLearner promotes one learner that holds everything that was committed at most maxPromotionLagTicks ago.
func (c *Core) promoteLearner() {
	for index, member := range c.record.Members {
		if !member.IsLearner {
			continue
		}
		peer, progress := c.getPeer(member.ID), c.node.Status().Progress[member.ID]
		isReplicating := progress.State == tracker.StateReplicate
		isRecent := peer.previousCommit > 0 && c.now-peer.previousCommitAt <= maxPromotionLagTicks
		hasCaughtUp := isReplicating && isRecent && progress.Match >= peer.previousCommit
		if hasCaughtUp || !isRecent {
			peer.previousCommit, peer.previousCommitAt = c.state.Commit, c.now
		}
		if hasCaughtUp && c.isReachable(member.ID) && c.canChangeMembers() {
			members := slices.Clone(c.record.Members)
			members[index].IsLearner = false
			c.proposeMembers(members, ignoreResult)
		}
	}
}

// canChangeMembers reports whether record holds the newest member list in the log.
func (c *Core) canChangeMembers() bool {
	return c.isEstablishedLeader() && c.proposals.membershipIndex <= c.record.Applied.Index
}

func (c *Core) checkMembershipChange() error {
	if c.role != raft.StateLeader {
		return c.newNotLeaderError()
	}
	if !c.canChangeMembers() || c.proposals.removal != nil {
		return model.Errorf(model.CodeUnavailable, "another membership change is in progress")
	}
	return nil
}

func (c *Core) changeMembers(done ProposalCallback, buildMembers func() ([]model.Member, error)) {
	if err := c.checkMembershipChange(); err != nil {
		c.failProposal(done, err)
	} else if members, err := buildMembers(); err != nil {
		c.failProposal(done, err)
	} else {
		c.proposeMembers(members, done)
	}
}

func (c *Core) proposeMembers(members []model.Member, done ProposalCallback) {
	if err := c.node.ProposeConfChange(encodeMembership(members)); err != nil {
		c.failProposal(done, c.newNotLeaderError())
		return
	}
	c.proposals.membershipIndex = c.lastEntry.Index + 1
	c.proposals.appended = append(c.proposals.appended, proposal{index: c.proposals.membershipIndex, done: done})
	c.collectReady()
}

// syncMembership proposes an empty entry after the leader has applied a membership change. A member syncs its commit
// index only with an entry, so until then a crash returns it to the former voters, whose majority may be gone.
// Raft refuses the entry during a transfer of leadership, so each tick repeats the call.
func (c *Core) syncMembership() {
	if c.proposals.membershipSyncIndex == unproposedIndex && c.node.Propose(nil) == nil {
		c.proposals.membershipSyncIndex = c.lastEntry.Index + 1
		c.collectReady()
	}
}

// reconfigureRaft tells Raft the difference between previous and the applied member list. Additions
// come first, because Raft refuses a configuration without voters.
func (c *Core) reconfigureRaft(previous []model.Member) {
	applyChange := func(changeType raftpb.ConfChangeType, id uint64) {
		c.node.ApplyConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(id)})
	}
	for _, member := range c.record.Members {
		switch {
		case slices.Contains(previous, member):
		case member.IsLearner:
			applyChange(raftpb.ConfChangeAddLearnerNode, member.ID)
		default:
			applyChange(raftpb.ConfChangeAddNode, member.ID)
		}
	}
	for _, member := range previous {
		if findMemberByID(c.record.Members, member.ID) < 0 {
			applyChange(raftpb.ConfChangeRemoveNode, member.ID)
		}
	}
}

// adoptMembership drops what this member knows about the nodes that have left.
func (c *Core) adoptMembership() {
	members := c.record.Members
	c.config.Logger.Info("the metadata group changed", "members", members)
	if findMemberByID(members, c.state.ID) >= 0 {
		c.recovery.isNewID = false
	}
	maps.DeleteFunc(c.peers, func(id uint64, _ *peer) bool { return findMemberByID(members, id) < 0 })
	maps.DeleteFunc(c.state.Acknowledged, func(id uint64, _ model.EntryID) bool {
		return findMemberByID(members, id) < 0
	})
	c.forgetDepartedPeers()
	maps.DeleteFunc(c.senderAddresses, func(id uint64, _ string) bool { return id != c.leader })
}

func newNoMemberError(name string) error {
	return model.Errorf(model.CodeNotFound, "the metadata group has no member named %q", name)
}

// isBehind reports whether another member is reachable, and trails the commits by more than a learner may at its
// promotion. Its report stands in for progress.Match, which a new leader does not know.
func (c *Core) isBehind(id uint64, progress tracker.Progress) bool {
	return id != c.state.ID && c.isReachable(id) &&
		max(progress.Match, c.getPeer(id).report.Applied.Index) < c.getSampledCommit(maxPromotionLagTicks)
}

// ListMembers returns the leader's view of the group.
func (c *Core) ListMembers() ([]wire.MemberStatus, error) {
	if c.role != raft.StateLeader {
		return nil, c.newNotLeaderError()
	}
	progress := c.node.Status().Progress
	statuses := make([]wire.MemberStatus, len(c.record.Members))
	for index, member := range c.record.Members {
		report := c.GetReport()
		if member.ID != c.state.ID {
			report = c.getPeer(member.ID).report
		}
		statuses[index] = wire.MemberStatus{
			Member:              member,
			IsLeader:            member.ID == c.state.ID,
			IsReachable:         c.isReachable(member.ID),
			IsStalled:           report.IsStalled,
			IsDiskLow:           report.IsDiskLow,
			IsCorrupt:           report.IsCorrupt,
			HasDiverged:         c.hasDiverged(report),
			LagEntries:          c.state.Commit - min(c.state.Commit, progress[member.ID].Match),
			IsBehind:            c.isBehind(member.ID, progress[member.ID]),
			SnapshotError:       report.SnapshotError,
			AppliedIndex:        report.Applied.Index,
			Checksum:            report.Checksum,
			IsComputingChecksum: report.IsComputingChecksum,
		}
	}
	return statuses, nil
}
