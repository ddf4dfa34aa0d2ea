# Checking histories under faults

The problem: show from outside that P1 to P6 and I6 hold while nodes fail, with a check that fails when they do not.
All figures are from a shared 32-core machine unless they say otherwise.

## Small groups instead of one history

Deciding linearizability is NP-complete, and a listing ties its keys together, so the usual split by key does not work.
The load is therefore cut into groups of up to three keys under one prefix, with at most 120 operations and five
indeterminate writes. A listing of the prefix is one atomic read of the group.

That was not enough. In the first run on 12 machines, 2 of 23,195 groups were inconclusive after 2 minutes. The one
examined had versioning. A versioned key remembers the order of all its writes, so states that differ in the order of two
concurrent writes never merge, and the search backtracks through every combination when a listing refutes one. The check
now derives from the listings which versions are newer than each value, and how many delete markers are older, and
refutes a wrong order at the write. The same file then passed in 4.1 s. The pruning only removes orders, so it cannot
hide a violation.

## I6 in the model

A linearizability check lets a write without an answer take effect at any later time, so it accepts a deleted photo
that an abandoned PUT brings back. Each key's state therefore holds the latest start time of its applied writes, and an
abandoned write has no effect once that time is after its own close. This needs the time of the close. Go's HTTP client
closes in the background and resends some requests, so the recorder owns its sockets.

## Network faults

TCP proxies were rejected without a trial: a proxy in front of a node cannot tell which node connects, and it
acknowledges bytes that a real partition would drop. Each node has a network namespace, and routing rules drop packets
by source and destination. The test machine's kernel has no netem, so loss comes from switching forwarding off for a few
milliseconds at a time, and constant delay was tested only on several machines.

## Planted bugs that escaped at first

| Bug | Why it escaped | Change |
|---|---|---|
| Acknowledge at N-1 | The third write still arrives, or repair copies it before any audit | `crash-without-repair` freezes and kills a node while repair is paused |
| Drop the former owner early | The first version of this bug released former owners at the first confirmation, which is right for a move of one vnode. It was replaced by a release at the start of the move | `stalled-move` audits during a move that a cap keeps unfinished |
| Ignore the generation floor | Probably because a batch below the floor is refused as a whole, and a stalled gateway drops its writes | None: the simulator reports it within 4 seeds |
| No conflict check (I6) | It needs a proposal in flight when a partition starts. 10 mixed episodes missed it | None: 10 episodes of partitions found it in 1 of 4,030 groups, so only long runs cover it |

## Bugs found in the store

- **A removed cap kept background work stopped.** `stalled-move` sets a cap of 1 KiB/s and removes it. The cluster then did
  not settle within 2 minutes: a step copies at least one blob, and its rest was computed once, from the cap at that
  time. An 8 MiB blob costs 2.3 hours at that cap. Repairs use the same pacer, so they were held up too. A rest now ends when
  the cap changes (`TestRestUnderACapEndsWithThatCap`).
- **The error for an unwritable store counted retired nodes.** It said "a write needs 3 data nodes, 6 can store data".
  That looked like a violation of P6, but the schedule had retired four of seven nodes by mistake, and refusing was
  right. The count is fixed (`TestWriteErrorDoesNotCountRetiredNodes`), and the schedule replaces retired nodes.

## Failures that were the test's

A metadata node stops when its disk fails a write, and the harness reports every panic. The schedule accepts such a
panic only from a metadata node whose disk it broke. One run failed because Pebble panics with the bare `ENOSPC` error
when it cannot write its own log, a text that the pattern lacked. That run's history and audit were clean.

## Whether the two changes weakened the test

**The pruning is sound.** It is a further condition on a put's step and changes no state, so every order that it accepts
is also accepted without it. It also rejects no legal history: a listed put took effect, delete markers are only appended,
and a value is written once, so the markers and values before a put are fixed when it applies.
`TestPrunedSearchAgreesWithExhaustiveSearch` compares it with a search of all orders that uses neither positions nor
Porcupine. They agree on 20,000 random groups, of which 3,007 are illegal.

**The wider panic pattern is right, but the fault was weaker than the manual.** The added texts are `ENOSPC` and `EIO`, for
which the manual promises a stop. A data node must still be running, and runtime errors and data races still fail the run.
But `acceptStorageFailure` killed a metadata node whether or not it had stopped. A copy of the store that discards the
errors of its metadata syncs passed `failed-fsync`, because the page cache keeps the writes. The fault now requires that
the node exits by itself and logs `EIO`. The same seed then fails on that copy and passes on the store.

Some tolerance remains. After `bit-flips` or `full-disk`, a metadata node may keep running, since it may not touch the
damage, or exit with any error that is not a panic. The pattern is applied to the node's whole log, but an earlier exit
fails the check for running nodes that ends each episode.

The README and the manual were also compared with the tests. P1 to P6 and I6 each have a check that a planted bug or
a dedicated fault exercises. [guarantees.md](../docs/guarantees.md#what-the-checks-do-not-cover) lists the statements that have none, or a partial one.

## Repeating the check after the last fixes

New seeds ran on d05d974, and again on 166fd36, which changes only the gateway's admission control. Each seed
ran once, and none failed. Four schedules ran at a time on 16 cores; the last two series of each commit had `-meta-nodes=5`.

| Commit | Run | Checked operations | Faults |
|---|---|--:|--:|
| d05d974 | `scripts/run-faults.sh`, 4 seeds each from 71001, 72001, 73001 and 74001 | 2,711,321 | 873 |
| d05d974 | 12 virtual machines | 648,208 | 22 |
| d05d974 | `test/simulation`, 6,000 seeds from 50000000 | 149,784 writes, 487,173 reads | 141,162 |
| 166fd36 | `scripts/run-faults.sh`, 2 seeds each from 81001, 82001, 83001 and 84001 | 1,244,176 | 445 |
| 166fd36 | 12 virtual machines | 558,446 | 22 |

The simulation imports no package that differs between the two commits, so it was not repeated.

In both runs on virtual machines, uploads fell from about 700 a second to under 40 during the one-way partition that
cut off a metadata node, a data node and one of the two gateways, and resumed when it ended. The recorder's clients send one
request at a time, so they probably all waited on that gateway. This was not confirmed.

## Totals of release 0.1.0

| Code | Run | Checked operations | Faults | Wrong answers | Objects lost |
|---|---|--:|--:|--:|--:|
| 0.1.0 | `scripts/run-faults.sh`, 8 runs with all 21 kinds of fault | 1,244,176 | 445 | 0 | 0 |
| 0.1.0 | 12 virtual machines | 558,446 | 22 | 0 | 0 |
| Earlier revisions | `scripts/run-faults.sh`, 72 runs | 12,257,523 | 3,022 | 0 | 0 |
| Earlier revisions | 12 virtual machines, 2 runs | 1,194,819 | 44 | 0 | 0 |

The script ran on one shared 32-core machine. Half of its runs of 0.1.0 had 5 metadata nodes.
The virtual machines ran 3 metadata nodes, 6 data nodes, 2 gateways and the recorder. Each run had 13 power losses
that drop unsynced writes (5 of them on all 11 servers at once), 3 partitions (2 one-way), delay with loss and reordering,
2 disks limited to 20 IOPS, and clock jumps on each role: up to 6 days, and 10 minutes on the gateways.
Checked operations are those with a definite answer. Every run of 0.1.0 passed.
