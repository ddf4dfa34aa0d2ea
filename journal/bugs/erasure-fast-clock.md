# A fast clock let `check-erased` select a generation before the deletion

**Found by** reading, in the independent test of the assumptions about clocks.

## How it showed

It was not run. The check looks up the first generation that ended after the given time. If the metadata nodes' clocks are fast, that generation can precede the deletion.

## Cause

The generation's time and the operator's come from different clocks.

## Fix

From format 4 the recorded time is one that [a majority of the members has reached](one-host-expires-objects.md). The check also exits with 2 while the newest recorded time is more than a second ahead of its own clock.
A lead that is shorter than the age of that record, at most an eighth of the grace period, can go unnoticed.

**Cost:** none.

## Test

`TestGenerationFromTheFutureFailsTheCheck` in `internal/ops/deletionproof`.
