# After a power loss, two dead data nodes stopped the cluster

**Found by** the independent test of the fixes.

**How it showed.** All processes were killed, and all but two of nine data nodes restarted. Every request got 503 until an operator ran `member confirm`.
The headline of `status` blamed a missing leader.

**Cause.** A [witness](unwitnessed-rollback.md) had two copies, so any two silent nodes in different failure domains might hold the only evidence of a rollback.

**Fix.** One predicate, `exceedsFaultTolerance`, serves both sides: at least N nodes, in several domains. A commit seeks such a set for its witness, and a restarted group
waits only while such a set, or every node, is silent. `status` names that wait in its headline.

**Cost.** With three replicas, a round syncs four disks instead of three, and waits for three instead of two. A witness that could reach only two nodes no longer stops
a rolled-back group while both are down. No rule can avoid that: the running processes have the same state as with intact disks and two dead nodes.

**Tests.** `TestRestartedGroupWaitsOnlyBeyondItsFaultTolerance`, `TestRestartedGroupServesReadsFromOneOfThreeDataNodes`, `TestOperatorConfirmsAGroupWhoseWitnessesStayDown`.
`TestKnownBugRollbackIsUnnoticedIfBothWitnessesStayDown` shows what remains.
