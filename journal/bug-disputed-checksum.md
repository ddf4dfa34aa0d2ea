# Members kept answering when no majority agreed on a checksum

**Found by.** A reading of the code; the manual stated it as a limit.

**How it showed.** With three different indexes, or two different ones and the third member down, every member answered from its own.
At least one gave wrong answers.

**Cause.** A member stopped only if a majority had computed another checksum.

**Fix.** Once no reachable voter is still computing, the leader declares the checksum disputed, and every member that computed one
stops answering. A member that returns and makes a majority ends that for those that agree.

**Cost.** The group is unavailable until then, or until a restore.

**Alternatives and wrong guesses.** Stopping at the first contradiction would stop the intact members whenever the divergent one is the
fastest, since a follower sees only its leader's report.

**Test.** `TestMembersStopAnsweringIfNoMajorityAgrees`, `TestAbsentMemberDecidesDisputedChecksum`.

**What remains.** Two members that diverge in the same way are a majority. They keep answering, and the intact member stops.
No fix was tried. `TestKnownBugEquallyDivergedMembersOutvoteTheIntactOne` shows it.
