package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/cluster/model"
)

// The core runs the election timer itself. Raft's own timer is random between one and two timeouts
// and draws from a global source. Here the voters campaign in the order of the member list, so the
// first one starts just after the timeout, split votes are rare, and a seed fixes the outcome.
const (
	// leaderTimeoutTicks is how long a follower refuses other candidates after a message from its
	// leader, and how long a leader continues without a majority.
	leaderTimeoutTicks = 12
	// campaignTicks exceeds leaderTimeoutTicks by the difference between two members' tick phases.
	campaignTicks = leaderTimeoutTicks + 2
	// staggerTicks separates the campaigns of two voters. It allows for one round trip and one sync.
	staggerTicks = 3
	// maxTermIncrement makes two elections from one term collide with a probability of 2^-32, and
	// leaves room for 2^32 elections.
	maxTermIncrement = 1 << 32
)

type electionState struct {
	// heardLeaderAt and leaderSince are values of Core.now.
	heardLeaderAt, leaderSince int
	campaignAt                 int
	// drawnTerm is the term of this member's last candidacy.
	drawnTerm         uint64
	leaderChangeCount int
	// isDraining is set when the process is about to exit.
	isDraining bool
}

func (c *Core) resetElectionTimer() {
	c.election.heardLeaderAt = c.now
	c.election.campaignAt = c.now + campaignTicks + c.getCampaignDelay()
}

// getCampaignDelay returns the ticks that are reserved for the voters before this one.
func (c *Core) getCampaignDelay() int {
	delay := 0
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
	// This advances the leader timeout of Raft without starting a campaign.
	c.node.TickQuiesced()
	if c.now < c.election.campaignAt {
		return
	}
	if c.canCampaign() {
		c.startCampaign()
	} else {
		c.forgetLeader()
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
// which Raft takes to be the same entry. collectReady drops the requests of the skipped term. Voters
// need no change, so this also works beside members of release 0.1.0.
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
	isOnValidBranch := !c.state.Fence.IsSet() && !c.isWritePossiblyMissing()
	isAvailable := !c.election.isDraining && !c.isStalled()
	return isVoter(c.record.Members, c.state.ID) && isAvailable && isOnValidBranch && c.isElectable(c.lastEntry)
}

func (c *Core) filterVoteRequest(message *raftpb.Message) bool {
	candidateEntry := model.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}
	hasLeader := c.leader != raft.None && c.now-c.election.heardLeaderAt < leaderTimeoutTicks
	if candidateEntry.IsBefore(c.lastEntry) {
		if !hasLeader && c.role == raft.StateFollower {
			// The candidate will not get this vote, so waiting for its turn to end gains nothing.
			c.election.campaignAt = c.now
		}
		// Raft rejects the request, which also tells the candidate the current term.
		return true
	}
	if !c.isElectable(candidateEntry) {
		return false
	}
	if message.GetType() == raftpb.MsgVote && message.GetTerm() > c.state.Term {
		c.election.campaignAt = c.now + campaignTicks + c.getCampaignDelay()
	}
	return true
}

// HandleProbeRefusal reports that nothing listens at the address of member. If that is the leader,
// its process has ended and the election need not wait for the timeout. A mistake is harmless,
// because the other voters refuse the pre-vote while they hear from the leader.
func (c *Core) HandleProbeRefusal(member model.Member) {
	if c.role != raft.StateFollower || member.ID != c.leader || c.now-c.election.heardLeaderAt < silenceTicks {
		return
	}
	c.election.campaignAt = c.now + 1 + c.getCampaignDelay()
	c.forgetLeader()
}

// StartDraining stops this member from campaigning, and starts a transfer if it leads.
func (c *Core) StartDraining() (isTransferring bool) {
	c.election.isDraining = true
	return c.role == raft.StateLeader && c.TransferLeadership("") == nil
}

// TransferLeadership starts to move leadership to the named voter or, if name is empty, to the
// healthy voter with the longest log. Raft abandons a transfer after leaderTimeoutTicks.
func (c *Core) TransferLeadership(name string) error {
	if c.role != raft.StateLeader {
		return c.newNotLeaderError()
	}
	if name != "" && findMemberByName(c.record.Members, name) < 0 {
		return newNoMemberError(name)
	}
	target, _ := c.chooseSuccessor(name)
	if target == raft.None && name != "" {
		return model.Errorf(model.CodeInvalidRequest, "member %q cannot lead: it is unreachable, stalled, corrupt or still a learner", name)
	} else if target == raft.None {
		return model.Errorf(model.CodeInvalidRequest, "no other voter is reachable and healthy")
	}
	c.node.TransferLeader(target)
	c.collectReady()
	return nil
}

// chooseSuccessor returns the ID and the match index of the best healthy voter with the given
// name, or with any name if it is empty.
func (c *Core) chooseSuccessor(name string) (id, matchIndex uint64) {
	progress := c.node.Status().Progress
	for _, member := range c.record.Members {
		isCandidate := member.ID != c.state.ID && !member.IsLearner && (name == "" || member.Name == name)
		report := c.getPeer(member.ID).report
		isHealthy := !report.IsStalled && !report.IsCorrupt
		if !isCandidate || !c.isReachable(member.ID) || !isHealthy {
			continue
		}
		if match := progress[member.ID].Match; id == raft.None || match > matchIndex {
			id, matchIndex = member.ID, match
		}
	}
	return id, matchIndex
}
