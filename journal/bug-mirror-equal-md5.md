# The mirror skipped an overwrite with an equal MD5 digest

**Found by** the independent test of clients and connectors.

## How it showed

An object of 300 KB was overwritten with other bytes of the same MD5 digest. The destination kept the former ones.

## Cause

The mirror compares a large object before it sends it, and compared the body only by its ETag.

## Failed attempt

A task recorded whether its commands might have replaced the body. If so, and the ETag was equal, the mirror read both bodies and compared them. The independent test of the fixes found three faults:

- Deleting an old version downloaded the whole current object, and the key's next change waited. A copy stayed public for 23 s.
- One unreadable copy at the destination kept the mirror behind without end.
- Scans and rechecks still went by the ETag.

The first two need no crafted input, so the attempt was undone. There was no time for a second one.

## Still open

Every comparison goes by the ETag: that of an overwrite above 256 KiB, of a scan, and of a recheck after a late write. Uploading the same bytes again does not repair an unreadable copy above 256 KiB.

## Test

`TestKnownBugOverwriteWithAnEqualMD5IsNotCopied` and `TestKnownBugScanMissesAnOverwriteWithAnEqualMD5` in `internal/ops/mirror`. `TestChangeWithAnEqualETagDoesNotReadTheCopy` fails with the attempt.
