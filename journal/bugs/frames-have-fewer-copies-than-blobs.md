# With four replicas on five nodes, a restore did not tolerate the loss of three

**Found by** two independent tests, one of the core and one of the operator's tools.

**Symptom.** The metadata disks and three of five data nodes were lost. Every object still had a copy, but `restore` could not find the end of the recovery log.

**Cause.** The write quorum was at most a majority of the log nodes, here three. Those three could have held the newest frame alone.

**Fix.** The quorum is the replica count whenever the set has a further node. A set without one still tolerates one failure, unless the rest would be no majority. Nothing changes for up to three replicas.

**Cost.** With N replicas on N to 2N-3 data nodes, a commit may wait for more syncs, and deletes stop at fewer failures. A set records its quorum, so release 0.5.0 reads it.

**Test.** `TestSetWithASpareNodeIsSealedAfterTheLossesThatABlobSurvives`.
