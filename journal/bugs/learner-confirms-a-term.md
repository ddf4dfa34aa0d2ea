# A learner counted toward the majority that rules out a rollback

**Found by** the independent test of the core, from reading.

**How it showed.** With one voter and one learner that had kept running, and two voters that had restarted, a member confirmed the new term without the data nodes' witnesses.
The two could have committed an entry alone, and lost it in a rollback. This was shown on the poll itself with stand-ins for the peers, not on a running cluster.

**Cause.** `pollMembers` required a majority of the voters, and counted the answers of all members.

**Fix.** Only voters count. A learner that has confirmed the same term still confirms it for others.

**Cost.** Such a group waits for the data nodes or for `member confirm`, as it does without a learner.

**Test.** `TestLearnerCountsInNoMajorityThatConfirmsATerm` in `internal/meta/metanode`.
