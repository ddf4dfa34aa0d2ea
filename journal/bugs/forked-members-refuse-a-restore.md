# Members on two branches of the log neither elect a leader nor accept a restore (open)

**Symptom.** Seed 10371 of 9,000 further seeds of the simulation, at 983988cb, did not converge. One of five members was wiped, and the others were rolled back, two to each of two branches of the log.
No branch had a majority, so no leader was elected. The restore refused, because the members hold a majority of a group that is not fenced. Nothing was lost or answered wrongly.

**Cause.** A member fences itself only as a leader or on a leader's word, and a restore takes a majority that is not fenced for a group that may still serve.

**What to do.** Move the members' directories away, and run the restore. That step was not tried on this seed.

**Possible fix, not tried.** The restore could count only the members whose logs lie on one branch.

**Test.** The scenario `forked_members_block_restore` is expected to fail. It builds the fork on three real members, one of which is wiped and one current. The branch of the third is shorter and has a lower term than the recovery log.
In five other forks a member fenced itself or could not lead, and the restore succeeded.

## Two other failures of those seeds

Both lie in the simulation, and were left as they are. In seed 18243, two of the three nodes of an intermediate set of log nodes were lost before a cold start. The status rightly asked for `member confirm`,
but the simulated operator looks only at the former and the current set. In seed 10058 of `silent-rack`, a node's registration arrived just after its rack was paused, so the ordinary detection had to find it, which the scenario's 1.2 s do not allow.
