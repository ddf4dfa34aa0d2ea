# Clients that wait for each answer got 503 for as long as they ran

**Found by** an independent test of [the changes for overloaded disks](../disk-overload.md). No release has the bug.

**Symptom.** A data link carried 100 objects a second, and 160 clients started within 5 s. From 3.5 s on, the gateway refused most requests until the run ended after 20 s.
The same clients got no error if they started at once.

| Requests in 20 s | With the bug | Fixed |
|---|--:|--:|
| Successful / refused, without retries | 2,084 / 13,685 | 2,181 / 0 |
| Successful / failed, with boto3's standard retries | 2,106 / 1,119 | 2,177 / 0 |

**Cause.** A backlog that had grown for 2 s began an overload, and clients that join make it grow. During an overload a transfer waits only 100 ms, until the refusals stop.
They never stop while a closed loop has more clients than the bound on bytes in flight and that wait can hold.

A second change lowered that bound during an overload of the disks, so a smaller closed loop sufficed to prolong any overload.
These are the refusals in 20 s in a model of a disk with 400 reads/s, in virtual time. Each variant completed 7,999 reads.

| Clients | With the bug | Without the growth detector | Also without the lowered bound |
|---|--:|--:|--:|
| 600 that start within 5 s | 105,183 | 0 | 0 |
| 100, from 15 s after an overload | 5,304 | 5,304 | 0 |
| 200, likewise | 25,215 | 25,305 | 0 |
| 300, likewise | 45,118 | 45,306 | 12,118 |
| 600, likewise | 104,931 | 104,822 | 71,785 |

**Fix.** Both changes are removed, with the short disk wait that the lowered bound triggered.
So are the two changes to full upload logs, which had been measured only together with those, and never with closed loops.

**Options that failed.** Removing only the detector leaves the middle column. A stricter threshold for the growth only changes which start is refused.

**Cost.** At twice the capacity of hard disks with SSDs, the GET p99 is 1.6 to 2.0 s again instead of 0.26 s, and 1,496 to 1,639 requests/s succeed instead of 2,204 to 2,325.
Those two series ran on different machines. No format changes.

**Tests.** `TestClosedLoopClientsAreNotRefusedHoweverTheyStart` and `TestClosedLoopClientsWithinTheBoundAreNotRefusedAfterAnOverload`.

**Still open.** The last two rows show an older bug. After a real overload, a closed loop that exceeds the regular bound and retries at once is still refused. It was seen only in the model.
