# A raised date misled `undo`, the copy back and `check-erased`

**Found by** a review of the code, and shown on real processes by the independent test of recent fixes.

## How it showed

A gateway that was 10 minutes fast wrote a key once. Every later request had a correct clock.

- An undo hid an object that was written before its time, and revived one that was deleted before it.
- After `member resolve`, an acknowledged overwrite was not copied back.
- `check-erased` passed while the index held a tag that had been removed before its time.

## Cause

A version's date is raised to follow that of its predecessor, for conditional reads. These tools took it for the time of the write. A change of tags or ACL was never dated before it either.

## Fix

They use the time of the write, which the manifest records. So does the time that reverses an undo. A change of attributes keeps its own time. A version or a change that is dated after its successor
counts as just before that.

**Limits:** until it has a successor with a correct time, the fast gateway's own write has only that gateway's time. A promotion and a removed delete marker keep the raised date, which can make a key `unknown`.

## Test

`internal/ops/undo/undo_test.go`, `TestUploadIsComparedWithTheWriteTimeOfAVersionWithARaisedDate` in `internal/ops/salvage`, and `TestRemovalOfATagKeepsItsTimeAfterAFastClock` in `internal/cluster/model`.
