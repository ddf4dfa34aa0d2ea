# Overload is not always shed as intended (open)

**Found by** the developers' measurements of overload, and the review of release 0.3.0. None of these loses data or gives a wrong answer.

| How it shows | Cause | Test |
|---|---|---|
| Most of a saturated core's refusals come after 4 to 8 s | It refuses one request for every 16 answers, and the others wait for the longest time | `TestKnownBugSaturatedGateRefusesAnOverloadLate` |
| A link that carries only cached downloads is not bounded | Both signals, loss and [delay](link-queues-without-loss.md), need traffic to two other nodes | `TestKnownBugLinkWithOnlyCachedDownloadsIsNotBounded` |
| Slow transfers time out, and new ones get 503, while the spool's disk stalls | A write to the spool has no timeout, and its transfer keeps its memory meanwhile | None: it is a documented limit |

[Refusals of a draining backlog](draining-backlog-refused.md) are fixed.

**Failed attempt at the late refusals.** During an overload, the gate also refused every request that had waited for 2 s. The median refusal then came within 2 s, but
`TestSaturatedProcessKeepsGoodputAndPacesItsRefusals` failed for all 16 seeds, with 25 to 29 times the early refusals that it allows (17,526 against 677, for example).
The two requirements conflict: at one refusal for 16 answers, under half of a lasting excess above 12.5% can be refused early.
The pacing stays, because a refusal costs up to two thirds of an answer and frees its connection for a retry.

**The stalled spool** also explains one failure of `TestSlowTransfersOfMoreThanTheMemoryBudgetAllSucceed` on a loaded machine: freezing the spool's file system for 11 s
gave the same 503. The test spools more than its cgroup can cache, so it depended on the disk. Making it wait for free memory before each transfer
removed that dependence, but an independent check found the test weaker, so it keeps its original workload.
The timeouts of slow uploads under the shipped unit in an emulated machine fit this cause, but no run confirms that.
