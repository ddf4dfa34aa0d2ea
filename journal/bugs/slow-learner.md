# A learner with a slow disk was never promoted under steady writes

**Found by.** The independent test of the core.

**How it showed.** A member returned on an empty disk whose syncs took 200 ms. It kept up, about 30 entries behind, but stayed a
learner, so the loss of one more member stopped the group.

**Cause.** A promotion required the commit index of 50 ms ago, which a slower member reaches only if the commits pause.

**Fix.** A learner is promoted when it reaches a commit index within 2 s of the leader.

**Cost.** A commit that needs the new voter at once can wait up to 2 s for it.

**Test.** `TestLearnerWithSlowDiskIsPromotedUnderSteadyWrites`.
