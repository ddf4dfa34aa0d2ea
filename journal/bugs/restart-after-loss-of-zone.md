# A member's restart after the loss of one of two zones stops all service (open)

**Found by** an independent test of zones.

**How it shows.** Zones A and B each have a member and data nodes, and zone C has the third member. Zone A fails, and the member of B restarts before the log has left A. All requests get status 503 until A returns or an operator runs `member confirm`.

**Cause.** Only the member of C remembers the confirmed term, so the group starts cold. The log nodes of A are a write quorum by themselves, so those of B are no seal quorum.

**Why the survivors cannot decide.** Two histories leave them in the same state.

1. Zone A fails, and the member of B stops at the same moment. That member later starts on its own disk. Nothing is lost, and the cluster should serve.
2. At that moment, the member of C and the data nodes of B are cut off instead. The members of A and B are a majority, and A has N data nodes, so promise P6 requires them to acknowledge a DELETE. Zone A then fails, and the member of B starts on a copy of its disk from before the DELETE. Serving would return the deleted object.

So service in the first history needs one of three changes: a write quorum that spans both zones even during an outage, no protection against the rollback of one member, or a third zone with data nodes.

**A partial fix, not built.** A commit could wait for a data node in each zone or for the member of C, and proceed without them only after a lease of some seconds. A restart within the lease could then serve.
Every commit would pay a further wait across zones, a longer restart would still block, and the decision would depend on the rates of two clocks.

**Test.** The scenario `restart_after_loss_of_zone` is expected to fail.
