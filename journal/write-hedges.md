# Hedged writes on saturated disks

The entry [Writing 2 MiB objects](large-writes.md) states the problem and the method.
[Telling a stalled disk from a busy one](write-stalls.md) has the present design.

## Hedges and uneven queues

For one minute after other load, with the disk in its slow state, the cluster wrote 451 to 494 MB/s in 11 of 15 intervals, and more in the others. The probe wrote 444 to 545
before and 452 to 511 after. So the disk was saturated, but 7% of its writes were hedges, although no node was faulty. Three rules caused them, and also the uneven
writes after a start:

1. Random partitions give queues of random length. A node whose queue was three times another's counted as late.
2. A commit of the slow disk takes 100 ms, in which its node answers nothing. That counted as unresponsive, and such hedges have no budget.
3. A late node was avoided for up to 2 s. Three of six nodes then took every write, became late, and changed roles with the others.

`write_plan_test.go` models six disks and two gateways on a simulated clock. Blobs stored of a possible 1,600, and hedges:

| Rules for bulk writes | Clients | Commits of 15 ms | Commits of 105 ms |
|---|--:|---|---|
| Before | 64 | 1,442; 26 | 1,201; 373 |
| The shortest of four queues | 64 | 1,416; 60 | 1,557; 4 |
| Also wait for the mean latency before marking a node unresponsive | 64 | 1,416; 60 | 1,571; 4 |
| And no hedge into a saturated partition (dropped: no gain beside the next row) | 64 | 1,432; 3 | 1,582; 2 |
| And no lateness while every owner has a full commit queued | 64 | 1,545; 0 | 1,602; 0 |
| The same without the shortest queue | 64 | 1,348; 35 | 1,313; 174 |
| The same without the longer silence | 64 | 1,545; 0 | 1,225; 321 |
| The three rules | 24 | 1,351; 33 | 1,274; 243 |
| And no penalty for past lateness while saturated (chosen) | 24 | 1,507; 38 | 1,541; 67 |

With a frozen disk among saturated ones, the longest write took 604 ms before and 549 after, at commits of 15 ms.

Real processes on a shared machine, with a cgroup that caps the data nodes at 450 MB/s, or 71.5 PUTs/s. One run of 12 to 14 s each:

| | Clients | PUTs/s | Hedges | Fewest and most blobs on a node |
|---|--:|--:|--:|---|
| Before | 64 | 60 | 149 | 439; 514 |
| The three rules | 64; 64; 43; 40 | 67; 71; 69; 68 | 71; 5; 49; 55 | 372; 564 in the first, 194; 659 in the last |
| All four | 40; 36 | 71; 72 | 4; 3 | 519; 533 and 522; 538 |

In the run with 194 blobs, the node's long queue had also made it `slow`, which lasts 10 s. That state still follows the absolute latency of 500 ms, so an overload near that value can single out a healthy node.
