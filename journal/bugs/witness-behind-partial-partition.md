# Writes failed while the leader was cut off from the data nodes

**Found by** `TestPartialFaults`.

## How it showed

With the leader cut off from all data nodes, and every other link intact, PUTs got 503 after 4 s. Release 0.3.0 served them.

## Cause

[A write needs its witness](unwitnessed-rollback.md) on two data nodes, and the leader called them only directly.

## Fix

A late or failed call checks its route, and the other members serve as relays, as they do for heartbeats in the other direction.

**Cost:** during such a partition, the first round that selects a node waits about 0.3 s for its route.

## Test

`TestPartialFaults`, case `leader-cut-from-data-nodes`, in `test/faults`.
