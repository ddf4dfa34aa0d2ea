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

**A wrong majority.** Two members that diverge in the same way, through a snapshot or a common defect, were a majority and kept answering. The checksums
cannot tell that from one divergent member. Every member therefore stores the ID of an outvoted member, and refuses clients until an operator has removed
or emptied it. The cost is that one divergent member stops the store until then. A corrupt file does not, because its own checksum shows who is wrong.
The tests are `TestOutvotedMemberIsRememberedUntilItIsEmptied` and `TestEquallyDivergedMembersAnswerNoClientUntilAnOperatorDecides`.
