# An independent history check of release 0.4.0

The independent test of the core has a load generator and a checker of its own, which are not in this repository.

**Method.** Three members, six or seven data nodes and three gateways run in network namespaces with an MTU of 1,500. Clients use TLS, directly and through both shipped
proxy files. They send PUTs of 16 B to 9 MiB, copies, multipart uploads, deletes, conditions, tags and listings, and abandon or resend some. Nodes are killed, paused,
cut off, wiped, rolled back, joined and retired, and disks are slowed. Each key's history must be linearizable, and no abandoned write may undo a later one.
Each run also plants 300 errors in its histories.

| Build | Requests | Violations | Keys whose search timed out | Planted errors found |
|---|--:|--:|--:|--:|
| 0d535f3 and f279983, eight runs, also with five members or two replicas | about 680,000 | 0 | about 0.2% | 92 to 99% |
| a193dd4, 6 minutes | 261,725 | 0 | 22 of 6,528 | 297 |

Release 0.3.0 fails the check with 20 late writes. Only the last two of the eight runs had the follow-up writes that show those.
One further run reported 24 late writes, because the harness counted the wait in its own connection pool.

**Not covered.** Power loss, packet loss, cuts between a proxy and a gateway, and availability. The test found three outages on slow disks separately:
[slow witnesses](bugs/slow-witness-discarded.md), [a slow voter](bugs/slow-voter-prevents-election.md) and [a hung snapshot source](bugs/hung-snapshot-source.md).

## A second checker

The second independent test of the core wrote its own checker. It uses an MTU of 1,500, TLS and both shipped proxies, and adds version listings, repeated multipart
completions, membership changes, clock jumps, and hung and full disks. In 13 runs of 82d473d and 5dbd528, 1.29 million requests showed no violation, and one key was inconclusive.
Four runs failed other checks: two through faults of the harness, and two through bugs that have since been fixed, a [refused removal](bugs/removal-of-leader-refused.md)
and a member that did not start without Pebble's format marker.

After the last fix of the servers (0e2e153), a run with 210,449 requests and 63 faults showed no violation. The checker found 195 of the 200 errors that it planted in that record.

## A third checker

The third independent test of the core also wrote its own, with an MTU of 1,500, TLS and both shipped proxies. It adds power losses of all nodes that drop unsynced data,
flipped bits, flash faults, and clusters of 1, 3 and 5 members with 1 to 4 replicas. In 12 runs of a596b95, 1,024,402 requests under 720 faults showed no violation.
Five runs first reported 24, which were errors of the checker: the same records passed after its correction.

Its random load missed two bugs that the same test found by reading: [a recreated bucket](bugs/delayed-write-in-recreated-bucket.md) and
[a discarded copy](bugs/second-abandoned-write-discards-a-copy.md).

After the last fix of the servers (5771df7), 82,979 requests under 81 faults showed no violation, and the checker found all 70 errors that it planted.

## The third checker, extended

The fourth independent test of the core added contended copies, batch deletes, bucket recreation, lifecycle expiry, ACLs and paged listings. Its new faults were group resizing,
re-encryption, damaged files, and pauses and cuts of nginx. Ten runs of 1ac15ef recorded 1,587,369 requests under 1,020 faults and changes, without a confirmed violation at format 4.
Three runs first reported violations that were errors of the harness. An upgrade showed two decreasing dates before the format rose, which is a bug of release 0.3.0.
Four histories exceeded the search budget. Two looked legal on inspection, and [a review](review-of-changed-tests.md#two-inconclusive-histories) found legal orders for the others.

The random load missed [an abandoned DELETE behind nginx](bugs/nginx-write-without-body.md) and three outages, which the same test found with directed scenarios.

After the last fix (612e127), 24,608 requests under 48 faults showed no violation, and one of 236 histories exceeded the search budget. Shortly before, 45,908 requests under 75 faults had shown none.
