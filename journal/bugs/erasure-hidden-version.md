# `check-erased` certified a deleted version that was still readable

**Found by** the independent test of the mirror, undo and erasure.

## How it showed

A key was deleted before the time, and uploaded again after it. Its delete marker was then removed by ID. The check passed, and a GET by version ID returned the deleted bytes.

## Cause

The check took the time at which a version was hidden from its present successor.

## Fix

From format 4 each new version in a versioned bucket names the object that it replaced. An old version whose present successor does not name it counts from its own time.

**Cost:** 3 to 12 bytes for each version in a versioned bucket. A successor of an earlier format names nothing, so a check for a time before the upgrade can wait for more versions to expire.

## Rejected

Counting every old version from its own time never passes while old photos are edited. Passing the time on to the next older row at each removal makes a removal scan the tombstones of the earlier ones.

## Test

`TestVersionIsHeldFromItsOwnTimeIfItsSuccessorMayBeGone` in `internal/ops/deletionproof`, and `TestRemovedVersionsAreNotOverlooked` in `test/deletions`.
