# `check-erased` missed the blobs of an interrupted PUT

**Found by** the independent test of the operator's tools.

## How it showed

A gateway was killed during a large PUT. The client repeated it and deleted the object. With a short `--erasure-interval`, the check passed while the first attempt was on every disk.

## Cause

Staged blobs stay for one grace period until their upload expires, and then for another. The check waited for one.

## Fix

An unfinished PUT from before the time is the holder `upload`. The index records when it last discarded one, and the highest age of any. The two bound the time from which the other stages count.

**Cost:** three fields in format 4, and a later pass after a failed PUT.

## Test

`TestErasureCheckWaitsForAnUnfinishedPut` in `test/deletions`.
