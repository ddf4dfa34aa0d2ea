# Members on two branches of the log neither elected a leader nor accepted a restore

**Symptom.** Seed 10371 of 9,000 further seeds of the simulation, at 983988cb, did not converge. One of five members was wiped, and the others were rolled back, two to each of two branches of the log.
No branch had a majority, so no leader was elected. The restore refused, because the members hold a majority of a group that is not fenced. Nothing was lost or answered wrongly.

**Cause.** A member fences itself only as a leader or on a leader's word, and a restore takes a majority that is not fenced for a group that may still serve.

**Fix.** The restore counts a voter for a candidate only if their committed histories do not conflict. The members use the same test to refuse each other's messages, so such a pair never elects a leader.
The restore still ends at the end of the recovery log, and discards the members' states only once the new index is verified.

**Cost.** None.

**Test.** `TestMembersOnDifferentBranchesFormNoMajority`. A script also built the fork on three real members, of which one was wiped and one current. The restore failed there without the fix, and succeeds with it.

## Two other failures of those seeds

Both lie in the simulation, and were left as they are. In seed 18243, two of the three nodes of an intermediate set of log nodes were lost before a cold start. The status rightly asked for `member confirm`,
but the simulated operator looks only at the former and the current set. In seed 10058 of `silent-rack`, a node's registration arrived just after its rack was paused, so the ordinary detection had to find it, which the scenario's 1.2 s do not allow.
