# A restart without a bucket hid its unsent deletes

**Found by** the independent test of the mirror.

## How it showed

A mirror of two buckets was restarted with one. `check-erased` passed, and an object that had been deleted meanwhile was still current in the other copy.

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
