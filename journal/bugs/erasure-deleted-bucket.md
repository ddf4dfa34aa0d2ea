# `check-erased` certified an object whose bucket had just been deleted

**Found by** the independent test of the operator's tools.

## How it showed

The check named a versioned bucket. The operator emptied and deleted it, and the next check passed at once, while every disk still held the object.

## Cause

Only buckets that still exist made the check ask for `--versions-gone`.

## Fix

From format 4 the index stores when the last versioned bucket was deleted. If that is after the given time, the check asks for `--versions-gone`.

**Cost:** none on the request path.

## Test

`TestRemovedVersionsAreNotOverlooked` in `test/deletions`.
