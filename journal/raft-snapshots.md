# Snapshots, log retention and backups

**Superseded in part:** [a follower](snapshot-transfer.md#a-follower-as-the-source) now provides the checkpoint.

## Problem

A snapshot is up to 300 GB. It must arrive in one transfer at full write load, survive a crash at any step, and
not delay commits.

## Push or pull

With a push, the leader holds a state for each transfer and must report its end to Raft. A lost report leaves the
follower paused, and a crash of either side needs its own handling. That design was dropped on paper.

The receiver pulls instead. The leader repeats an offer without data every 0.1 s. The follower downloads a
checkpoint, and gives the next offer to Raft as if it had carried that checkpoint. The offer's index proves that
the current leader has committed the checkpoint's entry, so the leader may change during the transfer. The same
three RPCs serve `photostore backup`.

`init` and `restore` also reach the other members as a snapshot, so every test cluster runs this path.

## Crashes

A file gets its name only after its sync, so a resumed transfer keeps whole files and needs no offsets. The
install replaces the state first and the log second. A start that finds the log unconnected to the applied entry
repeats the second step. The tests cut the power before each write of a transfer and of an install.

## Retention

The leader keeps every entry after the lowest match index of the members that it has heard from within an hour,
up to a limit in bytes. A member that needs a snapshot has a low match index, so its transfer needs no rule of its
own. Each entry stores the running total of bytes, so the size of the log and the truncation point come from a
binary search, and a start reads three keys however long the log is.

The state machine is synced only before a truncation, and only if that frees a quarter of the retained size.

## Effect on commits

Real processes and the real index, on one shared disk of a machine with a load average near 30. The index started
with 720 MB of random values in 480,000 objects, and an open loop committed 16,000 objects a second. A fourth
member was added three times. Each time one transfer sufficed, and the term did not change.

| Run | Commit p99 at rest (ms) | While the member joined (ms) | Time to join (s) |
|--:|--:|--:|--:|
| 1 | 22.6 | 21.5 | 9.8 |
| 2 | 15.6 | 15.6 | 9.8 |
| 3 | 24.0 | 17.8 | 11.2 |

The machine's other load is larger than any effect of the transfer, so these runs only rule out a large one.

## Further cases and limits

- If other files fill a member's disk, it removes its reserve file, so that reads and deletes continue until that space is gone too.
