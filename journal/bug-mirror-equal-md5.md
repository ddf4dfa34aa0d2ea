# The mirror skipped an overwrite with an equal MD5 digest

**Found by** the independent test of clients and connectors.

## How it showed

An object of 300 KB was overwritten with other bytes of the same MD5 digest. The destination kept the former ones.

## Cause

The mirror compares a large object before it sends it, and compared the body only by its ETag.

## Fix

A task records whether its commands may have replaced the body. If so, and the ETag is equal, the mirror reads both bodies and compares their SHA-256 digests.

**Cost:** one download for such a task, as after an identical upload or a retry. The queue's tasks have a new optional field.

## Still open

Scans and rechecks go by the ETag, so such an overwrite is missed if it falls into a gap of the log, or if a late write undoes it. Reading every body would make each scan download the whole bucket.

## Test

`TestOverwriteWithAnEqualMD5IsCopied` and `TestKnownBugScanMissesAnOverwriteWithAnEqualMD5` in `internal/ops/mirror`.
