# The planner and the encoder of stripes

[erasure-coding.md](erasure-coding.md) has the layout. This entry says how stripes come to be, what that costs the clients, and what the simulation found.

## Which blobs go together

The design took neighbours in size whose padding is at most 3%, and accepted more after an hour. A greedy pass of that kind leaves a sparse rest, which then pads badly. The planner instead cuts the sorted pool
by dynamic programming, in seven steps for each blob. A stripe costs its raw bytes, and a blob that stays costs its N replicas. That one rule also keeps a stripe from taking more space than the replicas.

| Pool of due blobs, with the code 7+5 | 70 | 280 | 1,120 | Without padding |
|---|--:|--:|--:|--:|
| Raw bytes for each byte of them | 1.811 | 1.755 | 1.726 | 1.714 |

- The queue is ordered by size. With months of transitions in it, a sweep would reach a rewrite long after its deadline. A second position therefore goes round the damaged stripes in the order of their age, and stripes with a due rewrite go first.
- Survivors wait like transitions, even where they would fill a stripe at once. A mass deletion would otherwise rewrite a stripe once for each of its members.
- The planner is deterministic, so one lost blob would keep its six neighbours from a stripe for ever. The encoder reports what it could not read, and the planner leaves that out for 10 s.
- If no group is as safe as planned, or the cluster has shrunk below any code, rewrites go to any group that survives N − 1 nodes. Transitions wait.

## The encoder is a job of the reconciler

The design had a package with its own loop. As a job it shares the backfill's memory, its rate cap, its choice of sources and its check of views, and the simulation drives it with no new loop. A node that repairs does not encode.
The price is that a claim delays the node's collection for its duration. The heartbeat's reply says whether there is work, so a cluster that codes nothing makes no call.

A stripe takes its generation from a view in which all its members are still queued. Had it taken the current one, a stale claim could write a deleted blob's bytes in a generation after its purge, and `check-erased` would not wait for those orphans.

## Pace

`scripts/bench-encoding.sh` ran with 800 photos on 15 emulated disks in three zones. All nodes, the disks and the generator shared four cores of a machine with a load average of 35 to 80, so the latencies are too high
and the rates too low. Each row is one run, in ms. The limits are 50 ms for GET and 250 ms for PUT.

| Requests/s | Background work | MB/s of photos | GET p99 | PUT p99 |
|--:|---|--:|--:|--:|
| 500 | None | | 37 | 208 |
| 500 | None, with the photos in stripes | | 40 | 231 |
| 500 | Encoding in all idle time, like a rebalancing | 142 | 108 | 453 |
| 500 | With a quarter of a step's bytes, and a pause of twice the step | 83 | 67 | 319 |
| 500 | With a pause of six times the step | | 70 | 346 |
| 500 | **The same, with a random start and stripes in the order of their IDs** | **50** | **54** | **287** |
| 350 | None, in two runs | | 36, 36 | 183, 156 |
| 350 | A pause of twice the step | | 74 | 346 |
| 350 | A pause of six times the step | 64 | 49 | 261 |
| 350 | **The same, with a random start and that order** | | **53** | **252** |
| 350 | For comparison, the repair of a disk of replicas | 122 | 48 | 259 |

We expected the disk's queue to suffice, as it does for a repair. It does not in so small a cluster, where each stripe writes to 12 of the 15 disks at the same moment, so that a read finds all its replicas busy.
The first three seconds were the worst: every node began at once, and with the largest stripes. The deletion of the replicas was a wrong suspect, since a grace period of 15 minutes changed nothing.

Part of the rest is the shared processors. On emulated SSDs that were 6% busy, encoding under a cap of 17 MB/s a node raised the p99 from 13 to 30 ms for GET, and from 52 to 102 ms for PUT.
No run on a machine with enough cores exists yet. At 3.3 MB/s a disk, 3,000 disks code 25 PB in a month.

Without clients the cluster coded 220 MB/s, and 257 to 274 MB/s without the disks' delay, so the four cores were the limit.

## Repair

| Loss | Requests/s | Restored | MB/s | GET p99 | PUT p99 |
|---|--:|--:|--:|--:|--:|
| One disk | 10 | 497 MB | 121 | 47 | 117 |
| One disk | 350 | 385 MB | 61 | 47 | 266 |
| One disk | 500 | 503 MB | 47 | 48 | 276 |
| A zone and one more disk, onto the other nine | 10 | 1,598 MB | 57 | 43 | 198 |

The rates include the small blobs' replicas. A step's quota counts the seven fragments that are read for one. A holder that is down is asked last, because each attempt costs its timeout.
Each new owner decodes for itself, so the last row reads a stripe up to five times. One decoder that sent the other fragments to their owners would need writes below the floor (I4), and was not built.

## Simulation

`TestStripes` runs the ordinary faults on seven to nine data nodes, while an operator queues blobs, rewrites stripes and flushes. The oracle encodes each accepted stripe again, and counts fragments on the disks, not in the map.

It found one defect, in seed 33. Two nodes were paused for longer than the repair delay, and a repair gave one of the others two slots. The two returned, saw a verified copy of their slots, and dropped their fragments.
The stripe then survived one failure, although all nodes were up. The design's rule of one verified copy for a slot was too weak. A former owner now also requires that the group survives N − 1 failures (`ring.Map.IsGroupAtRisk`).
Keeping the former owners in the map was rejected, because a group with a former owner starts no further rebalancing.

| Planted bug | Found by |
|---|---|
| A stripe is accepted without one acknowledgement | I1 |
| A stripe is accepted with a purged member | I2 |
| A deleted member's fragment is purged before its stripe | I5 |
| A damaged stripe is not rewritten | No convergence |
| A former owner drops a slot of a crowded group | P5 |
| The parity changes after its verification | P3 |
| A fragment counts as lost while others are only unreadable | A unit test. 400 seeds missed it |

The design also listed an unchecked reconstruction. The fetch, the decoder and the store each check the CRC, so the removal of one check has no effect.

## Groups of a former code

A cluster test gave twelve nodes three zones. The stripes moved from 7+3 to 7+5 as designed, but the status went on saying that a zone's loss was not tolerated, because the emptied groups still counted.
The status and `check-stop` now leave out the empty groups of a code that is no longer safe enough.

## Limits

- A rewrite needs free space on every owner of some group. In a cluster that is full, the deletion of a coded object frees nothing.
- A stripe of blobs of 8 MiB takes 100 MB on its encoder, which exceeds the backfill's share of a small memory budget.
- While a stripe is lost, the former owners of its group keep their fragments, and a retired disk among them is not erased until its objects are dropped.
