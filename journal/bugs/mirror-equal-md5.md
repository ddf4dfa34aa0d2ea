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

The first two need no crafted input, so the attempt was undone.

## Fix

Each task has the earliest time of an overwrite that it must find: that of its batch, or the start of a scan's gap. An equal ETag counts only for an object that has been current
since before that time, so a change of tags or the delete of an old version moves no bytes. Otherwise a change is sent without a comparison, and a scan, a retry or
the last recheck compares the SHA-256 of both bodies. After a restore the source's object is the older one, so the time of the copy counts too. A copy that cannot be read is sent again.

**Cost:** an upload of the same bytes is sent again. A first start at a bucket that is not empty, as after the loss of the queue or for a return to the first site, downloads
the whole bucket, and a key's next change waits for its download. A write without an answer costs up to two downloads.

## Rejected

A digest in the copy's metadata would be visible to clients after a fail-over.

## Test

`TestOverwriteWithAnEqualMD5IsCopied` in `internal/ops/mirror`. `TestChangeWithAnEqualETagDoesNotReadTheCopy` and `TestBodyIsTransferredOnlyAfterAPossibleOverwrite` cover the faults of the first attempt.
