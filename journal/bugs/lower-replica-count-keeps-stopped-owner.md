# A lower replica count kept a stopped node as the only owner

**Found by** an independent test that recreated public reports of other stores.

**Symptom.** With one of five nodes down, `replicas 1` made the status UNAVAILABLE, although every object was readable.

**Cause.** The plan gives a member its share also while it is down, and the move to the planned owners did not look at their health.

**Fix.** The dispatcher replaces a planned owner that is down by a live, confirmed one that would leave. If that would cost a failure domain, the partition keeps all its owners until the node is back or dead.

**Cost.** A node that returns copies its share again.

**Option that was rejected.** Ranking the stopped owner first for removal in the planner does not suffice, because the balancing then gives the node its share back.

**Test.** `TestLowerReplicaCountRemovesTheStoppedOwner` in `internal/meta/controller`.
