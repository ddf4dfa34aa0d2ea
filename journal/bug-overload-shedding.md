# Overload is not always shed as intended (open)

**Found by** the developers' measurements of overload, and the review of release 0.3.0. None of these loses data or gives a wrong answer.

| How it shows | Cause | Test |
|---|---|---|
| A saturated core refuses up to 3% of the attempts at 90% of its capacity | A backlog of 2 s counts as an overload even while it shrinks, unless a stall explains it | `TestKnownBugSaturatedGateRefusesBelowItsCapacity` |
| It refuses part of a burst of more than 8,192 requests | The same rule. A regular test covers smaller bursts | `TestKnownBugSaturatedGateRefusesPartOfALargeBurst` |
| Most of its refusals come after 4 to 8 s | It refuses one request for every 16 answers, and the others wait for the longest time | `TestKnownBugSaturatedGateRefusesAnOverloadLate` |
| A link that queues without loss is not bounded | Loss between nodes is the only signal | `TestKnownBugLinkThatQueuesWithoutLossIsNotBounded` |
| Slow transfers time out, and new ones get 503, while the spool's disk stalls | A write to the spool has no timeout, and its transfer keeps its memory meanwhile | `TestKnownBugStalledDiskBlocksItsTransfers` |

**No fix was tried.** The first four rules trade refusals against throughput, and a change needs measurements on an idle machine.

**The stalled spool** also explains one failure of `TestSlowTransfersOfMoreThanTheMemoryBudgetAllSucceed` on a loaded machine: freezing the spool's file system for 11 s
gave the same 503. The test spools more than its cgroup can cache, so it depended on the disk. Making it wait for free memory before each transfer
removed that dependence, but an independent check found the test weaker, so it keeps its original workload.
The timeouts of slow uploads under the shipped unit in an emulated machine fit this cause, but no run confirms that.
