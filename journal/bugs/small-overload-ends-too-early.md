# The gate ended a small overload too early

**Found by** a full CI run under `-race` on a loaded machine. No data is lost and no answer is wrong.

**How it showed.** `TestOverloadKeepsGoodputAndLatencyAndEndsWithItsCause/seed=14` failed once: at 1.1 times the capacity, the p99 wait was 212 ms against a limit of 100 ms.
With `-cpu 2` on a loaded machine, that seed failed in 1 of 210 runs. An instrumented copy failed in 3 of 70, in none of 146 with `-cpu 1`, and in none of 18 under `-race`.

**Cause in the gate.** An overload ends after 0.5 s without a refusal. Random arrivals at 1.1 times the capacity sometimes need none for that long.
The gate then took the next backlog for a burst, and let it grow for 2 s, to a wait of about 0.2 s, before it refused again.
With the service of seed 14, that happened at 5 of 60 nearly equal arrival rates.

**Cause in the test.** The simulated service began its next batch in the same virtual instant in which it released the previous one, so goroutine scheduling decided the batch sizes.
Those set the measured capacity (1,520 to 1,572 requests/s), and with it the arrival times and all later random draws. One seed thus gave many different runs.

**Change in the test.** The service now orders the events of one instant. Limits, rates, durations and seeds are the same. Seed 14 always gives the run that `-cpu 1` gave before, and passed 244 of 244 times, 50 of them under `-race`.
Each of the 16 seeds gave identical outcomes for every request in 2 to 4 runs. The test no longer samples other interleavings, so the failure has its own test.

**Fix.** A backlog that begins within 2 s of a refusal resumes the overload after 0.4 s, unless it is draining or a stall explains it. A stall now counts before it has ended.
At 30 nearly equal rates, the worst p99 wait fell from 214 to 75 ms. Stalls of 0.08 and 0.5 s, one second after an overload, caused no refusal in 96 runs at 50% to 90% of the capacity.

**Tests.** `TestSmallOverloadResumesBeforeItsWaitsGrowLong` offers the same workload for a measured capacity of 1,520.5 requests/s.
`TestElectionSoonAfterAnOverloadCausesNoRefusal` covers what the failed attempts broke.

**Failed attempts.** Both removed the long waits at all 60 rates. Both also refused requests during an election of 0.5 s, one second after an overload.

| Attempt | Refusals during that election |
|---|---|
| End an overload after 1.5 s without a refusal | 309, at under half the capacity |
| Resume it at a wait of 4 times the target, within 4 s of a refusal | In 7 of 48 runs at 50% to 90% of the capacity, up to 219. Without the change, in none |

**Cost.** Within 2 s of a refusal, a burst of the same access key is refused once it has grown for 0.4 s, instead of 2 s.
