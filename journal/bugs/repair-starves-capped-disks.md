# Repair delays reads on a capped disk

**Found by** [the measurement of repair](../repair-speed.md#the-reordering-profile-and-capped-disks).

**How it shows.** During a repair, reads exceed their latency limit on a disk whose operations a hypervisor limits.

**Cause.** In the test's model, the disk is fast until it has served the operations of an interval. Repair uses those up, and reads wait for the next interval.

**Attempts.** Both paced the classes `repair` and `routine` while clients read: 50 operations a second at first, growing by a factor of e in 4 s. The rates are means over 60 s on the model of an uncapped SSD.

| After a stall, the rate falls | Longest read on the capped disk | Repair, operations/s | With a pause of 20 ms each second |
|---|--:|--:|--:|
| No pacing | 175 ms | 11,454 | 11,223 |
| By 30% | Under 1 ms, in 10 s | 8,073 | 57 |
| In proportion to the stall | 25 ms, in 60 s | 8,073, and 227 in the first 10 s | 7,416 |

Both pass the test, and neither was kept. They give a repair on every SSD 2% of the disk's time in its first 10 s, where the manual promises a tenth, and the second stays at its minimum on any disk that stalls
for over 15% of the time. The queue cannot tell the two disks apart before the first stall, and a tenth of the capped disk's time uses up an interval's operations in 27 ms.
So that share and this test's limit exclude each other.

**Fix.** The queue recognizes the cap, instead of reacting to every stall (`operation_limit.go`). The disk must have had work throughout, have spent most of a period on one stall,
and have completed the same operations a second in three periods in a row. That rate is then its capacity, so three quarters of it is a safe pace even if the cause is another.
Repair and routine work get what the clients leave of that pace, and at least a tenth, for five minutes. In the model, reads then take under 10 ms instead of 175, and the repair makes over 65 of the 110 operations
a second that the reads leave. The first second of each five minutes still delays reads. The fix was not run on a real capped volume, and a cap that slows every operation instead of stalling needs no pacing.

**Tests.** `TestRepairLeavesTheReadsTheirOperationsOfACappedDisk` and `TestPausesOfAnUncappedDiskDoNotSlowTheRepair` in `internal/data/diskqueue`.

## Releases 0.2.0 and 0.3.0 on capped disks

This test had six data nodes on separate virtual machines with 2 cores. Their hypervisor capped each ext4 disk at 150 operations and 143 MiB a second. A seventh machine with 8 cores ran
the other roles and the generator. The page cache was dropped twice a second. The releases ran alternately three times, for 8 to 15 s at each rate.

| Measurement | 0.2.0 | 0.3.0 (9e7c3d9) |
|---|--:|--:|
| Highest rate of the photo feed within the limits, in steps of 150 requests/s | 600, 600, 750 | 450, 600, 750 |
| Repair at 225 requests/s, MB/s to each node | 10 to 12 | 40 to 41 |
| GET p99 during that repair, ms | 72 to 83 | 77 to 119 |
| Requests/s completed in an overload of 2,000 more thumbnails a second | 185 | 728 to 798 |
| GETs that fail at the earlier 400 requests/s, from 7 s after that overload | All | None |

Such a disk is fast until it reaches its cap, so the node takes it for idle. Background work then reaches the cap, and the clients' requests wait with it. A rebalancing of thumbnails raised
the GET p99 to about 200 ms, against 12 to 47 ms for 0.2.0, which moved nothing. On such volumes, set `photostore background cap`.
