# Deterministic simulation

## Problem

A test with real processes takes seconds for each fault and cannot repeat a failure. Some bugs need three or four
faults in one order, within milliseconds.

## Design

`test/simulation` runs one event at a time from a queue that is ordered by simulated time. One seeded generator draws
the cluster, the faults and every delay.

| Part | In the simulation |
|---|---|
| Raft driver and log, index, housekeeper, controller, reconciler, maintainer, blob store | Production code, on Pebble's crashable `MemFS` |
| The gateway's lookups, commits and blob writes | Production code, since [simulated-gateways.md](simulated-gateways.md) |
| Transport, the rest of the gateway, and the handlers of `metanode` and `datanode` | Rewritten in a simple form. Bugs in the production versions are left to the tests with real processes |

- **Blocking code runs as coroutines** (`iter.Pull`). The reconciler's `Step` blocks on the index and on its peers, and
  other nodes run meanwhile. `testing/synctest` would have run the whole production runtime, but it does not fix the
  order of goroutines, so it was rejected on paper.
- **The oracle reads the log, not the clients' history.** It keeps its own model of keys, batches and blobs. If every
  read comes from a view that is as new as its request and agrees with the model, the log order is a linearization, and
  no search is needed. The map and the floor come from a reference index that applies one proposal at a time, so the
  oracle shares the ring's code; it checks the map against what the disks hold.
- **A check runs when its inputs change**: at each commit, each change of a store, each start and each answer.
- **The gateways misbehave on purpose.** They propose incomplete acknowledgements and keep old maps. A correct gateway
  would hide a missing check in the index.
- **Each seed enables a random subset of the faults**, so some runs repeat a few kinds often.
- **Runs are small**: 8 s of faults, 2 to 8 partitions, a grace period of 1 to 3 s. A seed costs about 80 ms of CPU on a shared machine.
  The profile is flat: apply takes 23%, opening metadata nodes 11%.

Raft's own election jitter is never used, because the driver starts campaigns itself. `CrashClone` samples unsynced
data in the iteration order of a map, so the simulator chooses the surviving files itself. Pebble's background
goroutines remain, and a memtable that fills at a random point could change what a power loss keeps. That was not
observed: 1,000 of 1,000 seeds gave the same trace twice.

## Bugs found

1. **Two corrupt blobs cancelled in a digest** (2 of 1,200 seeds). A corrupt copy counted with its hash plus one, and
   hashes combine by exclusive or. `x ^ (x+1)` is 1 for half of all `x`, so two corrupt copies in one partition cancelled
   one time in three. The node reported the loss, found equal digests, confirmed, and never repaired either copy. The
   corrupt hash is now a rotation. Test: `TestDigestDiffersWithSeveralCorruptBlobs`.
2. **A rolled-back member committed overwritten entries** (1 seed in five minutes on 10 cores). A former leader
   had an uncommitted tail. Its disk was copied after it had learned the new term and before the tail was overwritten.
   The rollback check compared only the term and the log's length, so the copy passed. Raft trusts a heartbeat's commit
   index, and the member applied its stale tail. Now a heartbeat commits only a log that ends in the leader's term.
   That alone would leave the member stuck, because the leader ignores rejections below the recorded match, so such a
   rejection also counts as a rollback. Test: `TestRolledBackFollowerCommitsNoOverwrittenEntry`.
3. **A staged checkpoint blocked a majority** (1 of 60,000 seeds). A lagging member fetched the leader's checkpoint, and
   the leader lost its disk. The member waited for an offer that was at least as new as the checkpoint. The new leader did
   not know that those entries were committed, and needed that member to commit them, so both waited forever. After two
   seconds of older offers the member now fetches again. Test: `TestCheckpointOfFormerLeaderBlocksNoMajority`.

## Mistakes in the simulator

- Two seeds lost a committed entry after a rollback. The simulator's witness trailed the log by one apply, and the only
  other member with the entry was down: the case that the manual lists as undetectable. A rolled-back member now
  receives the newest committed entry at every tick. Real witnesses are slower, so the simulation does not measure how
  likely that case is.
- Bit flips were aimed by content, and a retried write stores one content under two IDs. The oracle then blamed the
  store for the other blob, in 3 of 3,000 seeds.
- The final check called `Verify` on the running store, which told the store about corruption that its scrub should
  have found. It now reads a copy of the disk.
- At first a metadata node crashed only between storage operations. A reading of the code then found a bug inside a snapshot
  install, which the simulation could not reach. Power now also fails between the writes of an install or a truncation.
  With that bug planted again, 6,000 seeds still passed, because few lagging members needed a snapshot. Shorter logs
  and more frequent interruptions raised the rate to 3 of 3,000.

## Planted bugs

Each was compiled into a scratch build and run on the 200 seeds of the quick set.

| Bug | Failing seeds | Reported as |
|---|---|---|
| Skip the segment's fsync | 111 | P1: a stored blob was lost in a crash (107), no convergence (4) |
| Accept N-1 acknowledgements | 75 | I1 |
| Skip ReadIndex | 188 | P2: a stale view |
| Release former owners at N-1 confirmations | 49 | P5: too few copies |
| The index ignores the floor | 9 | I4 |
| Deletion ignores the floor | 118 | I5 |
| Apply a retry twice | 112 | I2 |
| Skip the conflict check of a key | 20 | I6 |
| Trust an index that is older than one seen | 15 | I5 (14), I3 (1) |
| Vote for a log that lacks a witnessed entry | 0 | With an earlier fault schedule, 5 of 3,000: P2 (3), I8 (2) |
| Store the snapshot's commit index before its install | 0 | 3 of 3,000: I8 |

## Long runs

Each ran on 10 cores of a shared AMD EPYC machine. The first took 15 minutes.

| Code | Seeds | Faults | Failures |
|---|--:|--:|---|
| Bugs 1 and 2 fixed; installs and truncations not yet interrupted | 100,000 | 2,267,429 | None |
| The present fault schedule | 60,000 | 1,395,080 | One: bug 3 |
| Bug 3 fixed | 25,600 | 595,041 | None |

The last run was 128 sets of 200 seeds, and every set reached all 28 rare paths.

## Not simulated

Versioning, multipart uploads, lifecycle rules, restores, adding or removing a metadata member by command, full disks,
torn sectors, and flipped bits or failed fsyncs on a metadata disk. The controller sees a clock jump only from its next
term on, because a `time.Time` with a separate monotonic reading cannot be constructed.
