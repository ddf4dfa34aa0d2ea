# Recovery under the fault schedule

## Problem

Restore, undo, the mirror and `check-erased` each had a test with a few chosen faults. Reviews kept finding ways in which they lost or revived a photo, so they needed
the random schedule and the recorded histories too.

## Deciding whether an index is a prefix of the history

| Option | Verdict |
|---|---|
| Compare the restored rows with a member's at the same log index | It tests only the replay, which a unit test does, and not what clients were told |
| Give each client its own keys and one request at a time | An earlier test does. It has no contention, conditions or versions |
| Add the reads of the restored store to the history, as one read at an unknown earlier time | Chosen (93237ca) |

Each group of keys could then pass with a cut of its own. The check therefore searches for the latest time that all groups permit, and requires that none needs a later one.
The same search measures how much the restore lost. The first version added the reads one by one, and the search tried all of their subsets.

Two planted bugs were caught in their first run: a replay that skips every fiftieth entry, and a mirror that takes some later changes of a key for done.

## What it found

| Fault | Fix |
|---|---|
| The copy back revived deleted objects from failed uploads, in four ways | [Copying uploads back](restore-copy-back.md): 1e6d047, 92a85ac, 9f5bdfc, 98cf567 |
| `check-erased` cleared a member whose checkpoint for a killed backup held the key | [Proof of erasure](proof-of-erasure.md): 60fff04 |
| A member hung after a failed fsync, and did not exit | bde1b1c |
| Seven abandoned PUTs in one group made the checker's search inconclusive | bc4e43b |

The hung member had printed a fatal error of one goroutine while another began to panic. A small program with those two steps hung in 5 of 9 runs under Go 1.26.8,
so a failure of Pebble's disk now exits without a panic. The hang of the member itself was seen only once.

One failure was the test's own. With a grace period of 4 s, nothing repaired a version that was deleted after the time of `--until`, and three wiped disks destroyed it.
The restores now run with the default grace period, and must have the bytes of every version.

## Results

After 60fff04, 18 runs on a virtual machine with 8 cores passed, with `-episodes=16 -groups=8 -max-archive-lag=1s`. After 98cf567, 24 runs on a busy machine with 32 cores passed,
with half of those episodes and groups, and five metadata nodes in a quarter of them.

| Quantity in those 42 runs | Count |
|---|--:|
| Restores that equalled a prefix of the history | 84 |
| Age of the oldest acknowledged change that a restore lacked, with one member paused | 235 ms |
| Undos that gave the expected state | 5,465 |
| Directories that `check-erased` cleared, and that were searched for the key | 2,235 |
| Objects that were compared at both sites | 168,033 |
