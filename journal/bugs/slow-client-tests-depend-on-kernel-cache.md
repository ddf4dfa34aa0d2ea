# Two tests of slow clients failed on a machine that had carried much loopback traffic

**Found by** a run of the tests after an hour of load tests.

## How it showed

`TestSlowTransfersOfMoreThanTheMemoryBudgetAllSucceed` saw an empty spool, and `TestSlowReadersOfListingsGetSlowDownAtTheMemoryLimit` no refusal. Both also failed at commits where they had passed.

## Cause

`ip tcp_metrics` showed `reordering 300` for 127.0.0.1. Linux sizes a new connection's send buffer by that cached value, so whole responses fitted into the kernel, and no client was slow.
Both tests passed in a new network namespace.

## Fix

Each slow client connects from its own loopback address, for which the kernel has no record.

**Cost:** none. The workloads and assertions are unchanged.

## Rejected

The first guess was a recent change of the gateway's socket code.

## Test

The two tests.
