# A proxy's 404 made the mirror drop deletes

**Found by** the independent test of clients and connectors.

## How it showed

A proxy in front of the destination answered 404 for 12 s. Ten deletes that were due stayed unsent for good, and the status was clean.

## Cause

The mirror took any 404 of a HEAD for an absent object, which needs no delete.

## Fix

After such a 404, a GET must return `NoSuchKey` or `NoSuchBucket`. Anything else is a failure that is retried. This also covers holds and the check for an emptied destination.

**Cost:** one more request for each compared key that the destination lacks.

## Test

`TestNotFoundFromAProxyDoesNotDropADelete` in `internal/ops/mirror`.
