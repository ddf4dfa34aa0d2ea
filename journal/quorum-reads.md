# Reads in three round trips

## Problem

On the fleet a GET took 22 ms where a round trip took 3, before any load. It waited in sequence for the client's link, the lookup, the next
ReadIndex round, that round, and the data node. A frozen leader stopped every GET for 0.75 s. The goals were 3.5 round trips for a GET,
4.75 for a PUT, and no pause of reads during an election.

`test/roundtrips` delays every link by 10 ms each way and uses five voters. The least possible is three round trips for a GET (client, index,
data node) and four for a PUT (client, data nodes, leader, followers).

## Two designs

| Design | Round trips for a lookup and its fetch | During an election |
|---|---|---|
| Quorum reads (chosen): a majority reports the last change to the key in its log | 2 | Only keys with a write in flight wait |
| ReadIndex, beside an unconfirmed lookup and the fetch that follows from it | 2, and the wait for the next ReadIndex round | Every read waits |
| Leader leases | 2 | Not built. They make P2 depend on clocks, and reads still stop |

The second design is the commit "Try ReadIndex beside an unconfirmed lookup and the fetch", which "Return to quorum reads" replaces. It needs 100 lines and no
new argument for safety, but it sends each lookup twice, and its PUT still confirms the bucket and the access key first.

| One run each, on a machine at a load of 76 on 32 cores | GET | PUT | Frozen leader, worst second's p99 of GET / PUT |
|---|--:|--:|--:|
| ReadIndex beside the fetch | 4.40 | 8.09 | 660 / 746 ms |
| Quorum reads | 3.53 | 4.92 | 157 / 461 ms, and 70 ms for GET without a fault |

On an idle machine, three alternating runs gave a GET of 4.20 to 4.22 and a PUT of 7.58 to 7.63 with ReadIndex, and 3.30 and 4.45 each time with quorum reads.
Those took 104 s of CPU against 80, the proxies included: asking every member costs more messages at a low rate.

## Steps

Medians in round trips, one run each on a busy machine unless stated.

| Change | GET | PUT |
|---|--:|--:|
| 0.1.0 | 5.15 | 7.94 |
| Quorum reads | 3.46 | 6.61 |
| A second commit batch may leave after 4 ms, not 25 | 3.38 | 5.79 |
| A PUT writes its blob while it confirms its bucket and access key (idle machine, three runs) | | 5.56 to 5.58, with and without |
| The same, once verifying the payload no longer waited for that confirmation | 3.53 | 4.92 |

The fourth row gained nothing, because sealing had moved the payload's verification before the blob write, and the verification waited for the
confirmation. Nothing is committed before the confirmation. If it fails, the request starts again from its buffered body, so this applies only to bodies of up to 256 KiB.
A precondition in the commit would cover all sizes, but needs a new stored command, and one round trip is a small part of a larger upload.

## Details that were decided

- **A table, not a stream.** A member could send each gateway the keys that changed since a cursor. That needs state for each gateway and a rule for gaps.
  A table of 2^18 slots, with the last index that changed each hash, needs neither. A collision only sends a lookup to ReadIndex.
- **A conflict goes to ReadIndex**, and does not wait for the entry to be applied. That keeps one slow path, which LIST needs anyway.
- **No fetch before the confirmation.** The answer and the probes arrive in the same round trip, so it would save only the gap between the first member and the majority.
- Three rules concern disks that were rolled back: the probe's term, the witness, and the catch-up after a restart. The package comment has them all.

## Tried and not kept

| Option | Result |
|---|---|
| Least intervals on 16 cores at 50,000 requests/s: 1 ms between rounds, 4 ms between commits, 0.5 to 1 ms between socket writes | At most 4% less CPU |
| A hand-written binary encoding of rounds | 16 µs instead of 25 for ten lookups, under 1% of a request |

With dozens of gateways the intervals do matter: see [the fleet](fleet.md#with-quorum-reads). They also do
[when the cores are saturated](call-pacing.md#pacing-by-the-scheduling-delay), which 50,000 requests/s did not achieve.
