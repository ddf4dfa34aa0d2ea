# The mirror reported an erasure while a repeated delete still waited

**Found by** reading, during the fix of the [skipped delay](mirror-delete-delay.md).

## How it showed

A key is deleted, and deleted again within `--delete-delay`. `erased_until` passed the first delete while the destination still had the object, so `check-erased` could pass.

## Cause

A pass of erasure waited for the tasks that existed at its start. The second delete restarted the delay with a new task, and the first task ended without a request.

## Fix

A task that is not yet due replaces itself, and keeps the time of the first one. The pass waits for every task that descends from those at its start.

**Cost:** a key that is deleted again and again holds `erased_until` back, as it should.

## Test

`TestErasureWaitsForADeleteWhoseDelayRestarts` in `internal/ops/mirror`.

## After the first fix

A recheck that finds the object of a late write starts a new delay, after the pass had waited for the deletes. The pass now waits for them again (`TestErasureWaitsForTheDelayOfALateWrite`).
