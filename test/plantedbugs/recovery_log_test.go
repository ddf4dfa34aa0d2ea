package plantedbugs

const (
	framePath  = "cluster/recoverylog/frame.go"
	searchPath = "meta/commit/search.go"
	readsPath  = "meta/commit/reads.go"
)

const (
	lostEntry     = "P1: (a search can end|the acknowledged entries)"
	compareFrames = "h.GetPosition().Compare(other.GetPosition())"
)

// checkProtocol runs more seeds than the default, and stops at the first failure.
func checkProtocol(failure string) check {
	return check{[]string{
		"./test/simulation", "-run", "^TestLogProtocol$", "-protocol-seeds", "2000", "-stop-at", failure,
	}, failure}
}

var recoveryLogBugs = []bug{
	// The weakened variants of the seal protocol.
	{"no_seal", "data/logtail/tail.go", "if header.Epoch < t.state.PromisedEpoch {", "if false {",
		checkProtocol(lostEntry)},
	{"order_by_term", framePath, compareFrames,
		"cmp.Compare(h.Last.Term, other.Last.Term), cmp.Compare(h.Last.Index, other.Last.Index)",
		checkProtocol(lostEntry)},
	{"order_by_index", framePath, compareFrames, "cmp.Compare(h.Last.Index, other.Last.Index)",
		checkProtocol(lostEntry)},
	{"fallback_quorum", "meta/commit/sender.go", "if !d.nodes.IsWriteQuorum(isStored) {",
		"twoNodes := recoverylog.NodeSet{Nodes: d.nodes.Nodes, QuorumSize: 2}\n" +
			"if !d.nodes.IsWriteQuorum(isStored) && (d.hedgeCount == 0 || !twoNodes.IsWriteQuorum(isStored)) {",
		checkProtocol(lostEntry)},
	{"use_new_nodes_early", "meta/commit/frames.go", "Nodes: w.getReceivers(logNodes, w.cursor.Index)",
		"Nodes: w.getReceivers(logNodes, uint64(lastIndex))", checkProtocol(lostEntry)},
	{"seal_only_own_nodes", searchPath, "if end == nil {\n\t\treturn s.config.OwnSets",
		"if end == nil || len(s.config.OwnSets) > 0 {\nreturn s.config.OwnSets", checkProtocol(lostEntry)},
	{"seal_only_next_nodes", searchPath, "{end.Nodes, end.NextNodes}", "{end.NextNodes}",
		checkUnitTest("meta/commit", "TestSearchAwaitsTheFormerNodesOfAChange")},
	{"seal_only_former_nodes", searchPath, "{end.Nodes, end.NextNodes}", "{end.Nodes}", checkProtocol(lostEntry)},
	{"rewrite_in_parts", searchPath, "if end.Previous == end.Last {",
		"if end = new(*end); true {\nend.Last, end.NextNodes = end.Previous, end.Nodes", checkProtocol(lostEntry)},
	{"resend_before_epoch_start", "meta/commit/leadership.go", "start = end.Last", "start = end.Previous",
		checkProtocol("I8: a frame of entries")},

	// Changes of the set.
	{"unstored set is forgotten", "cluster/indexcmd/log_nodes.go", "case command.KeepsEarlierSets:", "case false:",
		checkProtocol(lostEntry)},
	{"first set needs a seal", "meta/commit/leadership.go", "logNodes.FirstEpoch != 0 &&", "false &&",
		checkUnitTest("meta/commit", "TestFirstSetNeedsOnlyAWriteQuorum")},
	{"next set does not repeat the entries", "meta/commit/frames.go", "w.cursor, w.leftAt = w.stored, sets[1].Index",
		"w.stored, w.cursor = header.Last, header.Last",
		checkUnitTest("meta/commit", "TestConfirmationAcknowledgesNothingBeforeTheNewSetHasEveryEntry")},
	{"seal is below the first epoch", searchPath, "max(s.round.highestEpoch, s.config.KnownEpoch)",
		"s.round.highestEpoch", checkUnitTest("meta/commit", "TestFirstEpochYieldsToASeal")},
	{"witness replaces the first frame", "meta/commit/witnesses.go", "if hasJoined(node) {\n\t\t\treturn true",
		"if hasJoined(node) {\nreturn false",
		check{[]string{"./test/simulation", "-run", "^TestSchedules$/commit-before-log-nodes"}, "the first log"}},

	// Responses that depend on an entry above the stored index.
	{"commit is answered before it is stored", "meta/commit/commits.go", "case request.IsInternal:", "case true:",
		checkSeeds("answered the commit of")},
	{"read is answered above the stored index", readsPath, "c.AwaitStored(lastChange, WaitTimeout, finish)",
		"c.AwaitStored(0, WaitTimeout, finish)", checkSeeds("P2: the listing|I8: the answer of")},
	{"quorum read is answered above the stored index", readsPath, "response.Applied.Index > storedIndex {", "false {",
		checkSeeds("P2: key-")},
	{"data node's view is not stored", "meta/commit/dependencies.go", "\treturn view.Index\n", "\treturn 0\n",
		checkSeeds("I8: the answer of")},
	{"assignment is not stored", readsPath, "max(changes.GetControlChange(), changes.GetConfigChange())",
		"changes.GetConfigChange()", checkSeeds("sent an assignment")},
	{"witness is not stored", "meta/commit/stored_index.go", "min(state.Index, c.GetStoredIndex())", "state.Index",
		checkSeeds("sent the state of")},

	// The restore and the attempt rule.
	{"replay skips the last proposal", "meta/consensus/replica/storage_restore.go", "len(entry.Proposal) > 0 {",
		"len(entry.Proposal) > 0 && entry.ID != entries[len(entries)-1].ID {",
		checkSeeds("P1: the index that was restored")},
	{"member is empty before its log is deleted", "meta/consensus/replica/probes.go",
		" && !c.recovery.isLogDiscardPending", "",
		check{[]string{"./test/simulation", "-run", "^TestSchedules$/restore-on-stalled-disk"}, "seed [0-9]+ at"}},
	{"routing hints confirm the cached configuration", "cluster/metaclient/optimistic.go", `{Key: "/"}`, "{}",
		checkSchedule("former-group-confirms-cache")},
	{"higher attempt is ignored", "meta/index/apply/attempts.go", "retry.Number > attempt.Number", "retry.Number > 99",
		checkSeeds("I6: a held mutation")},
	{"later signature is ignored", "meta/index/apply/attempts.go", "change.SignedAt > lateness.LastConcurrentDate",
		"false", checkSeeds("I6: a held mutation")},
}
