package plantedbugs

// checkReplicaChanges ends at the first failure, so its many seeds take no time while the bug is found.
func checkReplicaChanges(failure string) check {
	return check{
		[]string{"./test/simulation", "-run", "^TestReplicaChanges$", "-replica-seeds", "400", "-stop-at", failure},
		failure,
	}
}

var placementBugs = []bug{
	{"replica count rises with unverified owners", "cluster/ring/replica_count.go",
		"nil, getUnlabelledPath).CopyCount == target)", "nil, getUnlabelledPath).CopyCount >= 0)",
		checkReplicaChanges("P5: the holders")},
	{"surplus owner is released before the others confirm", "cluster/ring/ownership.go",
		"b.releaseFormerOwners(partition) // The remaining",
		"partition.FormerOwners, partition.RetainedRanges = nil, nil //",
		checkReplicaChanges("P5: the holders")},
}
