# A snapshot from a follower that was ahead of the leader stopped the group

**Found by.** The simulation, with seed 892.

**How it showed.** After power losses, three of four voters elected a leader, which never committed an entry.

**Cause.** The leader needed a member that needed a snapshot, and named a follower as the source. That follower had applied one entry
more than the leader knew to be committed. The receiver rightly refused to install its checkpoint, discarded it after two seconds,
and then fetched the same one again, without end.

**Fix.** After it has discarded a checkpoint that is ahead of the offers, the receiver fetches from the leader.

**Cost.** None beyond the second transfer that this case always had.

**Alternatives and wrong guesses.** The witnesses and the longer wait at a start were suspected, but the rule dates from the choice of
a follower as the source. Offering only followers that are not ahead would change the source under load, which loses a partial copy.

**Test.** `TestCheckpointOfFollowerAheadOfLeaderBlocksNoMajority`.
