# One recheck or failed key turned off the check for an emptied destination

**Found by** the independent test of clients and connectors.

## How it showed

After a restart of the destination's gateway, its bucket was emptied. The mirror had copied 1 of 51 objects 200 s later. With one refused object it never noticed.

## Cause

The check returned early if any key of the mirror had a failed task or a recheck.

## Fix

Only a key with a failed task is left out, both when the sample is chosen and when it is checked. Rechecks do not matter.

**Cost:** the failed tasks are read twice a minute for each bucket. A late delete of the sampled key can cause a needless scan.

## Test

`TestEmptiedDestinationIsNoticedDespiteAFailedKey` and `TestEmptiedDestinationIsNoticedDespiteARecheck` in `internal/ops/mirror`.
