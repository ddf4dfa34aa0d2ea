# Two mirrors shared a name

**Found by** the independent test of the mirror.

## How it showed

Two mirrors on one host had `--dir site-a/queue` and `--dir site-b/queue`. One stopped. The status showed one healthy mirror, and `check-erased` passed
although a delete had never reached the second copy.

## Cause

A report replaced the stored one with the same name, whatever queue and copies that one stood for.

## Fix

A report names its buckets. From format 4 the index refuses one that changes the directory or the destination, or omits a bucket, and the mirror exits with that reason.
A mirror stores its first report before it copies anything or changes its queue.

**Cost:** an operator who moves a queue, changes `--to` or drops a bucket must first run `mirror forget`.

## Rejected

A random ID for each queue tells two mirrors apart, but not one mirror from itself with fewer buckets. It would also refuse a new, empty queue for the same copy,
which is safe because it compares everything.

## Test

`TestMirrorCannotHideAnotherCopy` in `test/mirror`.
