package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
)

const (
	// minLeaderTimeoutTicks and maxLeaderTimeoutTicks bound the silence after which a follower gives
	// up its leader. The upper bound is also how long a leader continues without a majority, and how
	// long the first candidacy of an election may take.
	minLeaderTimeoutTicks = 5
	maxLeaderTimeoutTicks = 12
	// maxFirstTimeoutTicks bounds the timeout until long silences repeat. A write needs time after a failover too.
	maxFirstTimeoutTicks = 9
	// maxCandidacyBackoff is how often the timeout of a candidacy doubles, which ends at 9.6 s.
	maxCandidacyBackoff = 4
	// silenceMemoryTicks is how long one silence of a running leader lengthens the timeout.
	silenceMemoryTicks = 30 * ticksPerSecond
	// staggerTicks separates the campaigns of two voters. It allows for a pre-vote and one sync. The turn of a voter
	// that sends no request, as one that has failed with the leader, ends after one tick.
	staggerTicks = 3
	// maxTermIncrement makes two elections from one term collide with a probability of 2^-32, and
	// leaves room for 2^32 elections.
	maxTermIncrement = 1 << 32
)

// electionState is the election timer. Raft's own timer is random between one and two timeouts and
// draws from a global source, so only a leader passes ticks to Raft.
//
// A follower ignores candidates until its leader has been silent for the timeout, or refuses
// connections. The voters then campaign in the order of the member list, so split votes are rare and
// a seed fixes the outcome. The timeout is short while the leader's messages arrive regularly, and
// grows with the longest recent silence that a leader has survived, as on an overloaded host.
type electionState struct {
	// heardLeaderAt, leaderSince, campaignAt and longestSilenceAt are values of Core.now.
	heardLeaderAt, leaderSince int
	campaignAt                 int
	// yieldedCampaignAt, unless zero, replaces campaignAt once another voter campaigns with a sufficient log.
	yieldedCampaignAt int
	// timedOutLeader is the last leader that this member gave up, until it is heard again.
	timedOutLeader                        uint64
	longestSilenceTicks, longestSilenceAt int
	// longSilenceUntil ends the memory of the last silence of minLeaderTimeoutTicks, and repeatedSilenceUntil that of
	// the last one that followed another.
	longSilenceUntil, repeatedSilenceUntil int
	// deferredRequest is the last pre-vote request that came while the leader was still trusted. The
	// members' ticks are out of phase, so it is often just a little early.
	deferredRequest *raftpb.Message
	// candidacyBackoff counts the candidacies since a leader last committed an entry, up to maxCandidacyBackoff.
	// A mere election does not reset it: a slow winner transfers leadership at once, and must then vote again.
	candidacyBackoff int
	// drawnTerm is the term of this member's last candidacy.
	drawnTerm         uint64
	leaderChangeCount int
	// isDraining is set when the process is about to exit.
	isDraining bool
}

// noteLeaderMessage restarts the timer after a message from the current leader.
func (c *Core) noteLeaderMessage() {
	election := &c.election
	election.heardLeaderAt, election.deferredRequest, election.yieldedCampaignAt = c.now, nil, 0
	election.campaignAt = c.now + c.getLeaderTimeout() + c.getCampaignDelay()
}

// measureLeaderSilence takes the sender of any message. It also counts a silence that has cost the
// leader its term, since a longer timeout would have avoided that election.
func (c *Core) measureLeaderSilence(sender uint64) {
	election := &c.election
	silentTicks := c.now - c.getPeer(sender).heardAt
	isLongest := silentTicks >= election.longestSilenceTicks || c.now-election.longestSilenceAt >= silenceMemoryTicks
	isSurvived := (sender == c.leader || sender == election.timedOutLeader) && silentTicks < maxLeaderTimeoutTicks
	if isSurvived && isLongest {
		election.longestSilenceTicks, election.longestSilenceAt = silentTicks, c.now
	}
	if isSurvived && silentTicks >= minLeaderTimeoutTicks {
		if c.now < election.longSilenceUntil {
			election.repeatedSilenceUntil = c.now + silenceMemoryTicks
		}
		election.longSilenceUntil = c.now + silenceMemoryTicks
	}
	if sender == election.timedOutLeader {
		election.timedOutLeader = raft.None
	}
}

func (c *Core) getLeaderTimeout() int {
	limit := maxFirstTimeoutTicks
	if c.now < c.election.repeatedSilenceUntil {
		limit = maxLeaderTimeoutTicks
	}
	return min(max(2*c.election.longestSilenceTicks, minLeaderTimeoutTicks), limit)
}

// awaitCandidacy postpones the next campaign while a candidate collects votes, which need syncs.
// The timeout doubles with each candidacy: if it is shorter than a voter's sync, every vote is for a past term.
func (c *Core) awaitCandidacy() {
	election := &c.election
	election.campaignAt = c.now + maxLeaderTimeoutTicks<<election.candidacyBackoff + c.getCampaignDelay()
	election.candidacyBackoff = min(election.candidacyBackoff+1, maxCandidacyBackoff)
}

// getCampaignDelay returns the ticks that are reserved for the voters before this one. A voter with an apply lag
// follows all that have none.
func (c *Core) getCampaignDelay() int {
	if c.state.DiffersFromMajority {
		return len(c.record.Members) * staggerTicks
	}
	delay := 0
	if c.hasApplyLag(c.record.Applied.Index) {
		delay = len(c.record.Members) * staggerTicks
	}
	for _, member := range c.record.Members {
		if member.ID == c.state.ID {
			break
		}
		if !member.IsLearner && member.ID != c.leader {
			delay += staggerTicks
		}
	}
	return delay
}

func (c *Core) tickElection() {
	if c.leader != raft.None && c.now-c.election.heardLeaderAt >= c.getLeaderTimeout() {
		c.election.timedOutLeader = c.leader
		c.abandonLeader()
	}
	c.campaignIfDue()
}

// abandonLeader starts the election, in which this member now votes.
func (c *Core) abandonLeader() {
	delay := c.getCampaignDelay()
	c.election.campaignAt, c.election.yieldedCampaignAt = c.now+delay/staggerTicks, c.now+delay
	c.forgetLeader()
	if request := c.election.deferredRequest; request != nil {
		c.election.deferredRequest = nil
		c.processMessage(request)
	}
}

func (c *Core) campaignIfDue() {
	if c.node != nil && c.leader == raft.None && c.now >= c.election.campaignAt && c.canCampaign() {
		c.startCampaign()
	}
}

func (c *Core) startCampaign() {
	// A pre-vote disturbs nobody, so it is repeated soon. Becoming a candidate resets the timer.
	c.election.campaignAt = c.now + staggerTicks + c.config.Random.IntN(2*staggerTicks)
	_ = c.node.Campaign() // Campaign returns no error.
	c.collectReady()
}

// drawTerm moves a candidacy that Raft has just begun to a random higher term.
//
// Raft takes the next term, and relies on stored votes to give it one leader. A disk that was rolled
// back has lost its votes, so two leaders could write different entries with equal terms and indexes,
// which Raft takes to be the same entry. collectReady drops the requests of the skipped term.
func (c *Core) drawTerm() {
	status := c.node.BasicStatus()
	if status.RaftState != raft.StateCandidate || status.GetTerm() == c.election.drawnTerm {
		return
	}
	c.election.drawnTerm = status.GetTerm() + 2 + c.config.Random.Uint64N(maxTermIncrement)
	c.enterTerm(c.election.drawnTerm - 1)
	// This starts a candidacy for the next term without another pre-vote. It returns no error.
	_ = c.node.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum()})
}

// enterTerm makes this member a follower without a leader, if term is higher than its own.
func (c *Core) enterTerm(term uint64) {
	_ = c.node.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)}) // It returns no error.
}

func (c *Core) forgetLeader() {
	_ = c.node.ForgetLeader() // ForgetLeader returns no error.
	c.collectReady()
}

func (c *Core) canCampaign() bool {
	isAvailable := !c.state.Fence.IsSet() && !c.election.isDraining && !c.isStalled()
	return isVoter(c.record.Members, c.state.ID) && isAvailable && c.isElectable(c.lastEntry)
}

func (c *Core) filterVoteRequest(message *raftpb.Message) bool {
	isPreVote := message.GetType() == raftpb.MsgPreVote
	isNewTerm := message.GetTerm() > c.state.Term
	if isPreVote && isNewTerm && c.leader != raft.None {
		c.election.deferredRequest = message
		return false
	}
	candidateEntry := model.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}
	if candidateEntry.IsBefore(c.lastEntry) {
		if isNewTerm && (c.role == raft.StateFollower || !isPreVote) && !c.hasApplyLag(c.record.Applied.Index) {
			// The candidate will not get this vote, so waiting for its turn to end gains nothing.
			c.election.campaignAt, c.election.yieldedCampaignAt = c.now, 0
		}
		// Raft rejects the request, which also tells the candidate the current term.
		return true
	}
	if !c.isElectable(candidateEntry) {
		return false
	}
	if !isPreVote && isNewTerm {
		c.awaitCandidacy()
	} else if isNewTerm {
		c.election.campaignAt = max(c.election.campaignAt, c.election.yieldedCampaignAt)
	}
	return true
}

// ProbeLeader reports that a connection to the leader has failed.
func (c *Core) ProbeLeader() {
	if index := findMemberByID(c.record.Members, c.leader); index >= 0 && c.role == raft.StateFollower {
		c.output.Probes = append(c.output.Probes, c.record.Members[index])
	}
}

// HandleProbeRefusal reports that nothing listens at the address of member. If that is the leader,
// its process has ended and the election need not wait for the timeout. A mistake is harmless,
// because the other voters refuse the pre-vote while they hear from the leader.
func (c *Core) HandleProbeRefusal(member model.Member) {
	if c.role == raft.StateFollower && member.ID == c.leader {
		c.abandonLeader()
		c.campaignIfDue()
	}
}

// StartDraining stops this member from campaigning, and starts a transfer if it leads.
func (c *Core) StartDraining() (isTransferring bool) {
	c.election.isDraining = true
	return c.role == raft.StateLeader && c.TransferLeadership("") == nil
}

// TransferLeadership starts to move leadership to the named voter or, if name is empty, to the
// healthy voter with the longest log. Raft abandons a transfer after maxLeaderTimeoutTicks.
func (c *Core) TransferLeadership(name string) error {
	if c.role != raft.StateLeader {
		return c.newNotLeaderError()
	}
	if name != "" && findMemberByName(c.record.Members, name) < 0 {
		return newNoMemberError(name)
	}
	target, _ := c.chooseSuccessor(name)
	if target == raft.None && name != "" {
		return model.Errorf(model.CodeInvalidRequest,
			"member %q cannot lead: it is unreachable, stalled, corrupt, divergent or still a learner", name)
	} else if target == raft.None {
		return model.Errorf(model.CodeInvalidRequest, "no other voter is reachable and healthy")
	}
	c.node.TransferLeader(target)
	c.collectReady()
	return nil
}

// chooseSuccessor returns the ID and the match index of the best healthy voter with the given
// name, or with any name if it is empty. It prefers one without an apply lag, and then the longest log.
func (c *Core) chooseSuccessor(name string) (id, matchIndex uint64) {
	progress, isChosenLagging := c.node.Status().Progress, false
	for _, member := range c.record.Members {
		if (name != "" && member.Name != name) || !c.isHealthyFollower(member) {
			continue
		}
		match, isLagging := progress[member.ID].Match, c.hasApplyLag(c.getPeer(member.ID).appliedIndex)
		if id == raft.None || (isChosenLagging && !isLagging) || (isLagging == isChosenLagging && match > matchIndex) {
			id, matchIndex, isChosenLagging = member.ID, match, isLagging
		}
	}
	return id, matchIndex
}

// isHealthyFollower reports whether member is another voter that is reachable and has reported no problem.
func (c *Core) isHealthyFollower(member model.Member) bool {
	if member.ID == c.state.ID || member.IsLearner || !c.isReachable(member.ID) {
		return false
	}
	report := c.getPeer(member.ID).report
	return !report.IsStalled && !report.IsCorrupt && !c.differsFromMajority(report)
}
