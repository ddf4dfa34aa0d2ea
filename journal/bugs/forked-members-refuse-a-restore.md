# Members on two branches of the log neither elect a leader nor accept a restore (open)

**Symptom.** Seed 10371 of 9,000 further seeds of the simulation, at 983988cb, did not converge. One of five members was wiped, and the others were rolled back, two to each of two branches of the log.
No branch had a majority, so no leader was elected. The restore refused, because the members hold a majority of a group that is not fenced. Nothing was lost or answered wrongly.

**Cause.** A member fences itself only as a leader or on a leader's word, and a restore takes a majority that is not fenced for a group that may still serve.

**What to do.** Move the members' directories away, and run the restore. That step was not tried on this seed.

**Possible fix, not tried.** The restore could count only the members whose logs lie on one branch. It has no test yet, because the seed changes with every change of the simulation, and no schedule builds such a fork.

## Two other failures of those seeds

Both lie in the simulation, and were left as they are. In seed 18243, two of the three nodes of an intermediate set of log nodes were lost before a cold start. The status rightly asked for `member confirm`,
but the simulated operator looks only at the former and the current set. In seed 10058 of `silent-rack`, a node's registration arrived just after its rack was paused, so the ordinary detection had to find it, which the scenario's 1.2 s do not allow.
