# Erasure coding

This entry is the design. [stripe-encoder.md](stripe-encoder.md) has what the planner, the encoder and the simulation added to it.

## Problem

Three replicas of 25 PB need 4,700 disks of 20 TB. At 1.9 raw bytes for each live byte they need 3,000. Three requirements pull against each other:

- The data must survive a zone and one more host, which takes the Reed-Solomon code 7+5. With the blobs below 256 KiB left as replicas, that is 1.81 already, so padding and deleted bytes may add only 5%.
- Fewer disks have fewer seeks, so a healthy read must take one.
- Parity can reconstruct a deleted photo, so it must be rewritten.

## Whole blobs or split blobs

The prototype (`test/codingprototype`, added by da9ad7b3 and removed by the next commit) stored 600 photos on 15 disks of `test/harddisks`, with the `simple` profile, direct I/O and
`klauspost/reedsolomon`. Each photo had renditions of 14 KB, 130 KB, 350 KB and 2 MB with lognormal sizes. Reads were uniform over the photos, and each was verified. The feed gives the renditions
60, 25, 11 and 4% of the reads. Ranges cover three alternating runs on a machine with a load average of 60 to 150, so the disks' time is more reliable than the rates.

| | Three replicas | Seven whole blobs in a stripe | Each blob split in seven |
|---|--:|--:|--:|
| Raw bytes for each live byte | 3.01 | 1.83 | 1.83 |
| The same, after a quarter of the photos is deleted | 3.01 | 1.84 | 1.83 |
| Read of an original: seeks | 1.0 | **1.0** | 6.9 |
| Its disk time | 20 ms | **20 ms** | 60 ms |
| Its latency on idle disks, p50 | 19–21 ms | 19–22 ms | 15–17 ms |
| Originals a second, 60 readers | 556–603 | **451–539** | 208–217 |
| Feed reads a second, 60 readers | 1,551–1,577 | **1,510–1,605** | 1,012–1,039 |
| With a zone down: seeks for an original | 1.0 | 2.8–3.5 | 6.9–7.0 |
| Its disk time | 19–21 ms | 58–65 ms | 60–61 ms |
| Its latency on idle disks, p50; p99 | 20–22; 44–51 ms | 22–23; 52–60 ms | 16–18; 33–52 ms |
| Originals a second | 369–398 | 106–130 | 149–155 |
| Feed reads a second | 1,056–1,097 | 779–809 | 657–694 |
| Repair of a disk, for each lost MB: MB read | 1.0 | 6.1 | 6.3 |
| Its disk time | 24 ms | 91 ms | 293 ms |
| Erasure of a photo, when 2% are deleted: disk time | 5 ms | 327 ms, with 11 MB read and 20 MB written | 5 ms |
| The same, when 25% are deleted at once | 0.4 ms | 153 ms, with 6 MB read and 11 MB written | 0.4 ms |
| Further index bytes for each coded blob, calculated | | 45 | 48, for the fragments' checksums |

Whole blobs win where the disks spend their time. They read like replicas, and repair at a third of the cost of split blobs, whose fragments are too small for a hard disk.
They lose on deletes. If 1% of the old photos is deleted each month, the rewrites take 0.4% of the time of 3,000 disks. Split blobs would cost that much with only 300 cold reads of originals a second.

With a zone down, whole blobs serve a quarter fewer originals than split ones: a degraded read transfers seven whole fragments, and the prototype always asked the first seven that were up.
We had expected them to win there too.

Split blobs need less new mechanism: no queue, no location row and no rewrite, which we estimate at 900 lines. The groups, the planner, the encoder, reconstruction and the tools are the same for both.

Two further layouts were rejected on paper. One whole replica plus split parity in the other zones reads with one seek and deletes with holes, but needs over 2.1 bytes.
Volumes of a gigabyte, as in Facebook's f4, would be rewritten whole for each erased photo.

## Which blobs share a stripe

Parity is as long as the stripe's longest member, so the members must have nearly equal sizes, also after deletes. `codingprototype space` computes the raw bytes for each live byte,
before and after a quarter of the photos is deleted. It uses 1,024 partitions and 60 groups, as 15 disks would.

| Option | 2,000 photos | 20,000 | 500,000 |
|---|--:|--:|--:|
| A hash of the ID gives the slot within the blob's own partition, and equal ranks in size share a stripe | 3.90; 4.14 | 2.56; 2.68 | 1.96; 1.98 |
| All blobs are sorted by size. A delete only replaces the parity | 1.81; 2.04 | 1.81; 2.03 | 1.81; 2.03 |
| The same, and survivors are regrouped without leaving their slots | 1.81; 2.01 | 1.81; 1.89 | 1.81; 1.83 |
| **The same, and survivors are sorted and written again (chosen)** | **1.81; 1.82** | **1.81; 1.81** | **1.81; 1.81** |

The first option was the favourite, because a blob's location follows from its ID. It misses 1.9 even with 500 photos in each partition, and a day's transitions bring a partition far fewer.
The third writes 58% less than the last, but works only in a large library. The last needs one mechanism for both a transition and a rewrite.

Sorting needs a large pool: 70 blobs give 1.95, 280 give 1.85, and 1,120 give 1.82. So the index keeps one queue for the whole cluster, in order of size.

## The design

### A slot is a partition

A **stripe group** has one code and a **slot** for each fragment. A slot is a partition with one owner, and a **fragment** is an ordinary blob in it. The data node's catalog, writes, reads, scrub, compaction,
flash cache, digests, sweeps and deletion log, and the map's acknowledgements, confirmations, losses and former owners therefore work on fragments as they are. A move copies a slot from its former owner without decoding.

The alternative gave each partition of the ring twelve further owners, each with a subset of its blobs. That changes every comparison between a disk and the index, and fixes 786,000 slots whatever the size of the cluster.

- Slot s of group g is partition 65,536 + 16 g + s. The leader adds groups when the queue first has a stripe, until each member has 48 slots. A cluster that codes nothing has no group.
- A fragment's ID is the generation with its highest bit set, 16 g + s in four bytes, and eight random bytes that its stripe's fragments share. The stripe's ID is that of slot 0.
  IDs are ordered without the highest bit, so the ranges of generations mean the same in every partition.
- **Shard** i is member i, and the parity follows the code's data shards. It lies in slot (i + r) mod n, where r comes from the random bytes. Every slot then gets equal reads and bytes.
- A data fragment has exactly its member's bytes, size and CRC, without padding. A stripe with too few members has no fragment for the others, whose shards are zeros.
- A fragment's label has the stripe's row. A data fragment's also has its member's label, unless the fragment was reconstructed. Parity covers no label, and so no salt.

### The code

`planner.ChooseCode` tries every code with 4 to 7 data fragments and at most 12 in all, under the limits that the planner would enforce for it. It keeps those that survive as many nodes, hosts and racks as the replicas,
and a zone if there are two, and a zone and a host if there are three. It takes the cheapest, but prefers one with N parity fragments if that costs at most 1.45.

| Cluster, with N = 3 | Code | With the small blobs |
|---|---|--:|
| Three zones with at least four hosts each | 7+5 | 1.81 |
| Three zones with three hosts each | 5+4 | 1.89 |
| Two zones | 6+6 | 2.07 |
| One zone with at least eleven nodes, in ten racks or on ten hosts without rack labels | 7+3 | 1.54 |
| One zone with seven racks | 5+2 | 1.52 |
| Three racks, three hosts, or fewer than seven nodes | None, and the status gives the reason | 3 |

Dead nodes count for that choice, so an outage changes no code. A repair may give a node several slots of one group: after the loss of a zone and a host, nine disks hold all twelve.
The map refuses a retirement or a higher replica count after which stored stripes would survive fewer node failures than replicas.
[The leader's preview](bugs/retirement-crowds-stripes.md) does the same for the wider domains.

### Rows

A manifest keeps its blob IDs for ever, and gains only its storage class. Rewriting manifests, as re-encryption does, was rejected: a rewrite after a delete starts from the stripe, and would need the keys of its members.

| Table | Key | Value |
|---|---|---|
| `Q` coding queue | size, blob ID | CRC; the reason, which is a transition, a rewrite or padding; the generation since which it has that reason |
| `O` location | blob ID | stripe ID |
| `T` stripe | group, stripe ID | code; ID, size and CRC of each member; CRC of each parity fragment; a mask of the members that still live here |
| `w` damaged stripe | generation in which a member first left, stripe ID | empty |
| `l` shared blobs | as before | also the number of sharing versions in a coded class |

A blob has a row in `b` or in `O`, never in both. Fragments have no rows: the page of a slot is derived from its group's rows in `T`, and its digest is kept like any other.
The deletion log names fragments, after all partitions of the ring.

### Commands

| Command | Effect |
|---|---|
| A PUT, copy or completion with a coded class, and `TransitionVersion` from the lifecycle scan | Sets the version's class. Its sealed blobs of at least 256 KiB enter `Q`, once every version that shares them has a coded class |
| `AddGroups`, a change of the map | Adds groups, whose slots get owners by ordinary moves |
| `AddStripe` | Requires that every member is in `Q` with this size and CRC, and the conditions of I1 below. It writes `T` and `O`, and takes the members out of `Q`. A member that had replicas loses its row in `b`, and enters the deletion log. One that had a stripe leaves it |
| The purge of a blob, as before | Also deletes its rows in `Q` and `O`. It leaves its stripe |
| `QueueBlobs` | Puts blobs into `Q`. For a coded blob or a fragment it damages the stripe, which is how a better code replaces an old one, and how the intact members leave [an undecodable stripe](bugs/survivors-of-undecodable-stripe.md) |

A stripe is immutable. When the first member leaves it, the stripe is **damaged**: it enters `w`, and its other members enter `Q` for a rewrite. That also holds for a member that only moves,
because a later delete of that blob would not find the stripe that it has left. When its mask is empty, a stripe enters the queue of pending deletions, and its purge deletes `T` and `w` and puts its fragments into the deletion log.
A stripe with over 10% of padding leaves its members in `Q`, so that better neighbours can replace it.

### Transition and rewrite

1. The leader sweeps `Q`. It takes neighbours whose padding is at most 3%. It accepts more for a transition or rewrite that has waited for an hour or four grace periods, or after `cold scan`, but never codes replicas into more bytes than they have.
   Such a stripe takes no blob that is queued only for padding. That would damage another stripe, whose rewrite would damage the next.
2. A data node asks the leader for work, and gets up to 16 stripes for one group: the emptiest of the present code whose owners are all up, and whose redundancy is as planned. The leader keeps the lease in memory only. A duplicate fails at its commit.
3. The node reads the members as a repair does, from a replica or a stripe, and checks their CRCs. It encodes them, and checks that the parity gives the members back.
4. It writes the fragments. Each owner checks the CRC and acknowledges after its fsync.
5. It commits `AddStripe`. A failed attempt leaves orphans, which I4 and I5 collect.

The replicas' holders delete a coded blob when they read the deletion log. They need no floor for that, because I2 also looks at `O`.

### Reads

The gateway asks a member for the location of a blob whose version has a coded class, and of any blob that all replicas report missing. Like the map, the answer only says where to look, so it needs no leader.
After a miss the gateway asks again through a linearizable read. A healthy read is one ordinary read of the fragment, whole or in part.

If that fails or is late, the gateway reads the same range of as many other fragments as the code has data, and decodes it. The blob's own tags verify the result (I7). It prefers the local zone and idle disks, and
hedges a busy disk only within a budget, because a hedge costs seven reads. A third of the coded reads are local to a gateway's zone. [Coded reads](coded-reads.md) has the details and the measurements.

### Repair, moves and spread

The planner places the groups of each code like a ring with n replicas, with the same limits, vacancies and byte balancer. The ring and each code give every node its share, so their sum is even.
Slots differ in content, so the planned owners are then matched to the slots by the narrowest domain in common. A domain thereby only gains or only loses slots, and no order of moves crowds it.
A group has one rebalancing at a time, and repairs start in the order of the fewest spare fragments.

A backfill that finds a fragment on no holder reconstructs it from the other slots, and checks its CRC against `T`. A fragment is lost only if too few others exist.
Each new owner decodes for itself, so the loss of a zone reads 28 fragments for each stripe, where one shared decoding would read 7. That is the first thing to improve if a zone's refill is too slow.

### Invariants

- **I1** The index accepts a stripe only if every slot of its group has an owner, and each fragment is acknowledged by exactly that owner, in its current incarnation and at an epoch not older than the slot's last change.
  The owners must survive as many node failures as N replicas.
- **I2** A blob's ID never returns to `b` once it is in `O`. A stripe leaves `T` only through the pending deletions, so it never returns either.
- **I3** A slot's former owners are released only when its owner is live and has confirmed. A blob's replicas, or its former stripe, are released only by the commit of a stripe that holds it.
- **I5** A slot needs one verified copy in place of N, and a group that survives N − 1 node failures. A fragment counts as indexed while its stripe is, even if its member is deleted, because the other members need it.
- **P5** Coding, rewriting, repair and rebalancing never leave a blob able to survive fewer node failures than N replicas.
- **SAFE** also requires that every slot has a verified copy on a node that is up, and that every group survives what its plan promises, and N − 1 node failures. `ring.Map.MeasureGroupRedundancy` computes that from the slots' evidence.
  The status is `UNAVAILABLE` if a group has fewer verified slots than its code has data.

### Erasure

A deleted photo's stripe is rewritten within 24 hours of its purge while any group takes writes, and the status warns after that. Its fragments leave the disks one grace period later.
`check-erased` names the holder `stripe` while `w` has a row from the deletes in question, and makes those rewrites due at once. It then waits for the floor to pass their purge, because a failed attempt may have left fragments.

### The other features

| Feature | With stripes |
|---|---|
| Shared blobs and undo | They share blob IDs, so they need nothing. An undo keeps the class. A copy from a coded class to `STANDARD` writes the bytes, which is also the way back to replicas |
| Re-encryption | It writes new replicas, which enter `Q` by the version's class. The former blobs are deleted like any others. Unsealed blobs are coded only after it |
| Exact restore, and `restore --until` | The rows and the groups are part of the index. The recovery log's own blobs are never coded |
| `restore --accept-loss` | The restored index may name replicas or stripes that are gone. `object drop-lost` finds the missing blob IDs in the fragments' labels, reads or decodes them, and gives their versions new replicas, as after a re-encryption. A slot that the map lacks has no owners, so its fragments stay until collection is on |
| `fsck` and `object locate` | A coded blob is dangling without its own fragment and with fewer intact ones than members, and under-replicated with any missing. The search for orphans covers the slots |
| The mirror | It reads through a gateway. It sends the class only if asked to, and a transition changes no content |
| A better code | Groups are never removed. The members of a group that tolerates less than the present code enter `Q`, like survivors |

## Evidence for the map and the index

| Part | Where | Evidence |
|---|---|---|
| Groups in the map, their redundancy, and I1 for a stripe | `cluster/ring` | A model of the real disks never has fewer fragments than the map states, in 200 seeds of moves, restarts and outages |
| The choice of the code, and the placement of slots | `meta/planner` | 1,500 random clusters of 15 to 120 nodes keep the replicas' tolerance, are within one slot of their targets, and crowd no domain during their moves |
| Moves and repairs of slots, `SAFE`, maintenance and `check-stop` | `meta/controller` | With model data nodes, a join and a retirement never leave `SAFE`, and nine nodes rebuild all slots after the loss of a zone and a host |
| Fragment IDs, encoding and the decoding of ranges | `cluster/model`, `cluster/stripecode` | The parity equals that of a separate Lagrange interpolation |
| The tables, `QueueBlobs`, `AddStripe`, the purge and the queries | `meta/index` | A disk that follows the deletion log keeps every fragment of a live blob, and ends without a stripe of a deleted one, also with delayed and repeated commits |

With slots of equal size to within 5%, every node ends within 2% of its share:

| Nodes | Code | Moved when a tenth joins, of a minimum of 9.09% | Moved when as many retire |
|--:|---|--:|--:|
| 150 in ten racks | 7+3 | 9.21% | 9.00% |
| 300 in three zones | 7+5 | 9.35% | 9.11% |
| 3,000 in three zones | 7+5 | 9.35% | 9.09% |

At 3,000 nodes and 144,000 slots, `BenchmarkComputeSlotPlan` took 0.12 s for the first plan, 0.08 s for a dead node, 1.2 s for a dead zone, and 36 ms for the evidence of all groups, in one run on a loaded machine.

## Further cases and limits

- Coding takes about 3.5 MB/s of a disk that has clients, and all of an idle one. It waits while background work is paused or collection is off.
- If `photostore_gateway_coded_reads_total{path="decoded"}` exceeds 2% of the coded reads while all nodes are up, a disk is slow or damaged.
- Only a third of the coded reads stay within a gateway's zone.
- Encoding a stripe takes up to 100 MB of a data node's memory.
