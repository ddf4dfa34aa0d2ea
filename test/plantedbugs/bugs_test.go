package plantedbugs

// The paths are relative to internal/.
const (
	roundPath   = "cluster/quorumread/round.go"
	tablePath   = "cluster/quorumread/table.go"
	effectPath  = "cluster/indexcmd/effect.go"
	replicaPath = "meta/consensus/replica/quorum_read.go"
	readerPath  = "cluster/metaclient/quorum.go"
	batchPath   = "cluster/metaclient/commit_batch.go"
	delayPath   = "cluster/metaclient/commit_delay.go"
)

const (
	staleRound   = "P2: a round can confirm"
	staleConfig  = "P2: a lookup that began"
	undoneWrite  = "I6: a mutation"
	wrongRefusal = "P2: a mutation of .* refused"
)

// checkSeeds is the simulation's default set of random seeds.
func checkSeeds(failure string, flags ...string) check {
	return check{append([]string{"./test/simulation", "-run", "^TestSeeds$", "-stop-at", failure}, flags...), failure}
}

func checkSchedule(name string) check {
	return check{[]string{"./test/simulation", "-run", "^TestSchedules$/" + name}, "(P2|I2|I6): "}
}

// checkUnitTest serves for a rule that other rules make redundant in every known schedule.
func checkUnitTest(packagePath, name string) check {
	return check{[]string{"./internal/" + packagePath, "-run", "^" + name + "$"}, "--- FAIL: " + name}
}

var bugs = []bug{
	// The gateway's part of a quorum read.
	{"lookup joins a sent round", "cluster/metaclient/resolve.go",
		"waiter := c.quorumReader.startLookup(query)",
		"waiters := &c.config.Load().buckets\n\tstored, _ := waiters.Load(query)\n\twaiter, _ := stored.(*PendingLookup)\n" +
			"\tif waiter == nil || waiter.IsDone() {\n\t\twaiter = c.quorumReader.startLookup(query)\n\t\twaiters.Store(query, waiter)\n\t}",
		checkSchedule("paused-gateway")},
	{"one confirmation too few", roundPath, "if confirmationCount >= majority &&", "if confirmationCount >= majority-1 &&",
		checkSeeds(staleRound)},
	{"change just above the answer is ignored", roundPath, "<= answer.Applied.Index {", "<= answer.Applied.Index+1 {",
		checkSeeds(staleRound)},
	{"probe of a non-voter counts", roundPath,
		"for _, voter := range answer.Voters {",
		"var responders []uint64\n\tfor _, call := range r.probeCalls {\n" +
			"\t\tif call.response != nil && !slices.Contains(responders, call.response.MemberID) {\n" +
			"\t\t\tresponders = append(responders, call.response.MemberID)\n\t\t}\n\t}\n\tfor _, voter := range responders {",
		checkSchedule("removed-voters")},
	{"probe counts once for each address", roundPath,
		"probes = append(probes, &sender.Probe)",
		"for _, call := range r.probeCalls {\n\t\t\t\tif call.response != nil && call.response.MemberID == voter {\n" +
			"\t\t\t\t\tprobes = append(probes, &call.response.Probe)\n\t\t\t\t}\n\t\t\t}",
		checkSeeds(staleRound)},
	{"probe of another term counts", roundPath, " && sender.Applied.Term == answer.Applied.Term", "",
		checkSchedule("longer-fork")},
	{"probe of another group counts", roundPath, "sender.Applied.Group == answer.Applied.Group && ", "",
		checkUnitTest("cluster/quorumread", "TestSecondProbeDoesNotConfirm")},
	{"no probe holds the witness", roundPath, "{ return probe.HoldsWitness }", "{ return true }",
		checkSchedule("lost-write")},
	{"response of another cluster counts", readerPath, "state.Cluster != known.Cluster || ", "",
		checkUnitTest("cluster/metaclient", "TestQuorumResponseCountsOnlyInTheKnownHistory")},
	{"response of an earlier lineage counts", readerPath, " || state.Lineage < known.Lineage", "",
		checkUnitTest("cluster/metaclient", "TestQuorumResponseCountsOnlyInTheKnownHistory")},
	{"state is adopted from a log without the witness", readerPath, "response.Probe.HoldsWitness && ", "",
		checkUnitTest("cluster/metaclient", "TestQuorumResponseCountsOnlyInTheKnownHistory")},
	{"cached configuration is used at any version", "cluster/metaclient/resolve.go",
		"err != nil || !cache.isCurrent(state)", "err != nil", checkSeeds(staleConfig)},
	{"cached authorization is confirmed at any version", "cluster/metaclient/optimistic.go",
		"r.cache.isCurrent(state) && ", "", checkSeeds(staleConfig)},

	// The change table.
	{"probe has a gap below the known index", tablePath, "\treturn baseIndex, changes",
		"\treturn model.LogIndex(t.globalChange.Load()), changes", checkSeeds(staleRound)},
	{"entry is recorded only once it is committed", replicaPath, "\ts.recordEntries(entries)\n}",
		"stored, _ := s.log.Entries(uint64(s.machine.GetPosition().Index)+1, s.log.GetLastEntry().Index+1, 1<<20)\n" +
			"\tfor _, entry := range append(stored, task.entries...) {\n\t\tif entry.GetIndex() > task.state.Commit {\n\t\t\tbreak\n\t\t}\n" +
			"\t\ts.recordEntries([]*raftpb.Entry{entry})\n\t}\n}",
		checkSeeds(staleRound)},
	{"overwritten entries clear the table", replicaPath, "if task.isDiscard {",
		"if task.isDiscard || len(task.entries) > 0 && task.entries[0].GetIndex() <= s.log.GetLastEntry().Index {",
		checkSeeds("the probe of", "-seeds", "1000")},
	{"overwriting entry lowers its slot", tablePath, "max(value.Load(), index)", "index",
		checkUnitTest("cluster/quorumread", "TestSecondProbeDoesNotConfirm")},
	{"change of voters changes no key", replicaPath,
		"raftpb.EntryNormal:\n\t\t\tchanges.RecordVoterChange(entry.GetIndex())", "raftpb.EntryNormal:",
		checkSchedule("removed-voters")},
	{"entries before the start change no key", "meta/consensus/replica/storage.go",
		"err := s.recordStoredLog(); err != nil", "err := error(nil); err != nil", checkSchedule("restarted-voters")},
	{"snapshot changes no key", replicaPath, "changes.RecordGlobalChange(task.Install.Applied.Index)", "_ = changes",
		checkSeeds("P2: ")},
	{"bucket settings change no key", effectPath, "Record{Bucket: c.UpdateBucket.Bucket}.getEffect()", "Effect{}",
		checkSeeds(staleRound)},
	{"revocation changes no key", effectPath, "Record{Name: *c.RevokeAccessKey}.getEffect()", "Effect{}",
		checkSeeds(staleRound)},
	{"unlisted command changes no key", effectPath, "return Effect{IsGlobal: true}\n}\n\n//", "return Effect{}\n}\n\n//",
		checkUnitTest("cluster/indexcmd", "TestUnlistedCommandChangesEveryKey")},
	{"lifecycle expiry changes no key", effectPath, "m.ExpireVersion.Target.getEffect()", "Effect{}", checkSeeds(staleRound)},

	// When a member may send probes.
	{"restarted voter does not catch up", replicaPath,
		"!c.catchUp.hasLeaderReport || c.record.Applied.Index < c.catchUp.index || ", "", checkSchedule("late-acknowledgement")},
	{"catch-up confirms no read round", replicaPath,
		"func (c *Core) tickCatchUp() {", "func (c *Core) tickCatchUp() {\n\tc.catchUp.hasConfirmedRound = true",
		checkSchedule("deposed-leader")},
	{"catch-up needs no report of the leader", replicaPath,
		"c.catchUp.index = true, index", "c.catchUp.index = true, index\n\t\tc.catchUp.hasLeaderReport = true",
		checkSchedule("late-acknowledgement")},
	{"catch-up takes the report of any member", replicaPath,
		"report.IsLeader && report.ID == c.leader && report.Term == c.state.Term", "report.Term == c.state.Term",
		checkSchedule("late-acknowledgement")},
	{"catch-up ignores the leader's uncommitted entries", replicaPath, "report.LastEntry.Index", "report.Applied.Index",
		checkSchedule("late-acknowledgement")},
	{"catch-up does not wait for the apply", replicaPath, "c.record.Applied.Index < c.catchUp.index || ", "",
		checkSchedule("late-acknowledgement")},
	{"fenced member sends probes", replicaPath, "c.catchUp.index || c.checkServing() != nil", "c.catchUp.index",
		checkSchedule("lost-write")},
	{"status is not checked again after the probe", replicaPath, "getStatus().QuorumReadID != response.MemberID", "false",
		checkSchedule("discard-during-read")},

	// Membership.
	{"voters forget a removal", "meta/consensus/replica/probes.go", "c.commitReportedMembership(report)", "",
		checkUnitTest("meta/consensus/replica", "TestVotersThatForgotARemovalElectALeader")},
	{"unknown address is probed", "meta/consensus/replica/probes.go", `address != "" {`, "true {",
		checkUnitTest("meta/consensus/replica", "TestLeaderThatHasLeftTheMemberListIsNotProbed")},

	// Commits and blob writes.
	{"departed client's command is sent", batchPath, "err := pending.checkClient()", "var err error", checkSeeds(undoneWrite)},
	{"delayed command carries the newest index", delayPath, "min(known.index, newest.Index)", "newest.Index", checkSeeds(undoneWrite)},
	{"delayed command skips later writes of its gateway", delayPath, " && !span.lastArrival.After(delayed.getDeadline())", "",
		checkSchedule("overtaken-delete")},
	{"delayed command claims the present", delayPath, "newest.Index), pending.getDeadline()", "newest.Index), now",
		checkSeeds(undoneWrite)},
	{"leader records no arrival", "cluster/arrivals/table.go", "range timing.Arrivals", "range timing.Arrivals[:0]",
		checkSeeds(undoneWrite)},
	{"earlier command of a batch hides a conflict", "meta/index/apply/conflicts.go",
		"case t.Format < model.Format2:", "default:", checkSchedule("expiry-before-late-delete")},
	{"listing lets a version be backdated into it", "meta/index/query/list.go", "uint64(newest.Version) > id", "id == 0",
		checkUnitTest("meta/index", "TestListingNamesTheUploadsThatCouldChangeItsOrder")},
	{"refusal of a repeated batch is final", batchPath, "case attempts.isRepeated:", "case false:",
		checkSchedule("forgotten-result")},
	{"timeout of a sent batch is a refusal", "cluster/metaclient/leader.go", "if a.isRepeated {", "if false {", checkSeeds(wrongRefusal)},
	{"write ends one acknowledgement early", "gateway/dataclient/write_plan.go",
		"len(proof.Acks) == len(attempt.calls)", "len(proof.Acks) == len(attempt.calls)-1",
		check{[]string{"./test/simulation", "-run", "^TestSchedules$/restarted-voters", "-disaster-seeds", "1"}, "a request without faults"}},
}
