# Overload was not always shed as intended

**Found by** the developers' measurements of overload, and the review of release 0.3.0. None of these loses data or gives a wrong answer.

| How it shows | Cause | Test |
|---|---|---|
| Most of a saturated core's refusals come after 4 to 8 s | It refuses one request for every 16 answers, and the others wait for the longest time | `TestSaturatedGateRefusesALargeOverloadSoon` |
| A link that carries only cached downloads is not bounded | Both signals, loss and [delay](link-queues-without-loss.md), need traffic to two other nodes | `TestLinkWithOnlyCachedDownloadsIsBounded` |
| Slow transfers time out, and new ones get 503, while the spool's disk stalls | A write to the spool has no timeout, and its transfer keeps its memory meanwhile | None: it is a documented limit |

[Refusals of a draining backlog](draining-backlog-refused.md) are fixed.

**Failed attempt at the late refusals.** During an overload, the gate also refused every request that had waited for 2 s. The median refusal then came within 2 s, but
`TestSaturatedProcessKeepsGoodputAndPacesItsRefusals` failed for all 16 seeds, with 25 to 29 times the early refusals that it allows (17,526 against 677, for example).
The two requirements conflict: at one refusal for 16 answers, under half of a lasting excess above 12.5% can be refused early.
A refusal costs up to two thirds of an answer and frees its connection for a retry.

**Fix of the late refusals.** That attempt was judged by the wrong measure: the count of refusals in an open loop, where they cost nothing. What bounds their cost is the number of connections,
each of which can be refused once for each wait. During an overload, the wait is now at most 1.5 s, and the pace still governs the quicker refusals. The model of one core with 1,000 connections,
in which refusals do cost, keeps 90% of its goodput. A burst keeps its 8 s, since it begins no overload.

That changed little on real processes of a busy machine. A saturated core stalls often, each stall excused the backlog anew, and the oldest waiters were served after 4 s. A wait of 3 s in a backlog that
is not draining now begins an overload despite any stall. `FACTORS=1.5 scripts/bench-overload.sh cpu --duration 12s --photos 5000`, at a load average of 30 to 70:

| Build | Completions, % of the capacity | 503 answers | Admitted GET p99, ms | Refusal p99, ms |
|---|--:|--:|--:|--:|
| Before, two runs | 77, 80 | 0, 2,661 | 4,293, 4,178 | None, 2,064 |
| With the bound of 1.5 s | 69 | 14,869 | 4,096 | 4,293 |
| With both rules | 75 | 13,781 | 1,761 | 3,195 |

Admitted requests are therefore still far over their limit at the 99th percentile, and the manual says so.

**Fix of the cached downloads.** Each check also samples up to 128 client connections. The link is congested if at least 32 have bytes in flight, and nine tenths of those queue or
more than half are repairing a loss. Poor networks of single clients reach neither share. The first version asked for a delay of 100 ms above each connection's shortest round trip. It passed
the model, and changed nothing on a `veth` pair with `tbf rate 400mbit`: the kernel kept the local queue at 50 to 100 ms, and connections that opened meanwhile took that for their shortest.
The gateway now remembers the addresses that have answered within 5 ms, for which 25 ms suffice. With cached objects of 512 KiB at three times the link's capacity and a timeout of 10 s,
the completed downloads rose from 8.7 to 47.7 MB/s, which is the whole link, in one run each. Distant clients still need 100 ms or loss.

**The test of slow transfers** failed again on loaded machines. On one core with 60 busy loops it failed with 400 `RequestTimeout`: starting its 160 transfers took over a minute, so the first
uploads had been silent for longer than the gateway allows. Its clients now move a few bytes every 10 s. It then still failed, through a bug of the gateway: the timeout
was renewed for each read of the body, and one read of a chunked body waits for a whole buffer. It is now renewed for each read of the socket. The search also found that the gate of the transfer memory counted as one of
requests. It refused even a single transfer after 2 s, which can explain the 503 below with a stall of only 3 s. It now waits for 8 s, unless more than 32 transfers do.

**The stalled spool** also explains one failure of `TestSlowTransfersOfMoreThanTheMemoryBudgetAllSucceed` on a loaded machine: freezing the spool's file system for 11 s
gave the same 503. The test spools more than its cgroup can cache, so it depended on the disk. Making it wait for free memory before each transfer
removed that dependence, but an independent check found the test weaker, so it keeps its original workload.
The timeouts of slow uploads under the shipped unit in an emulated machine fit this cause, but no run confirms that.
