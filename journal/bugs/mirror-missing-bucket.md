# A mirror was healthy without its destination bucket

**Found by** the independent test of the mirror.

## How it showed

The destination bucket was removed while the mirror was stopped. After the restart the lag was 1 s, with 0 of 20 objects and no error.

## Cause

Only a new target was checked, so that a mirror can start while its destination is down.

## Fix

A check beside the other work lists each destination bucket at the start and every minute. It also asks for one object that the mirror must have sent, which finds a bucket that was
created again. Either finding starts a full comparison. Other objects that someone else removes there still go unnoticed.

**Cost:** two requests a minute for each bucket.

## Rejected

Comparing the bucket's creation date needs the right to list buckets, which the mirror's key need not have.

## Test

`TestLostDestinationIsFilledAgain` in `internal/ops/mirror`.

## After the first fix

The independent test of this fix found two faults. The sample was always the first key, so one that the application rewrites hid an emptied bucket. It is now the oldest
object of a page, and the pages rotate (`TestEmptiedDestinationIsNoticedWhileItsFirstKeyChanges`). A recreated bucket stayed without versioning if copies arrived before
the second attempt. The queue now notes the unfinished creation (`TestRecreatedBucketGetsVersioningAfterItsFirstCopies`), and a refusal no longer ends the mirror.
