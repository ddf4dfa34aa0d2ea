# Arrival times decide the conflicts of I6

## Problem

[I6 behind a proxy](delayed-mutations.md) took every change after a log index for a later request. A log index says when a change
was committed, not when it was sent, so healthy clusters refused requests that could undo nothing. Each refusal had its own trigger:
a stale index on a paused or new gateway, an older request that committed late, a bucket setting, an overflow of the gateway's table
of its own writes, and gateways that lost the race for one key for 250 ms.

## Options

| Option | Outcome |
|---|---|
| One fix for each trigger: a larger table, no bucket check, a fresh index after a stall | Rejected on paper. None helps two gateways with one key, and a fresh index after a stall is unsafe |
| Compare the gateways' wall clocks | Rejected: a wrong clock would break I6 |
| Store an arrival time in each row | Rejected on paper. It needs a clock that is continuous across leaders, and adds bytes to 8 billion rows |
| Answer 200 and write nothing, as if the request came just before the later one | Not built. It is linearizable only for unconditional writes to unversioned buckets, after an unconditional write |
| The leader keeps the latest arrival for each key in memory, on its monotonic clock, and exempts a repeated command | Chosen |

Only durations cross the network, so each conversion errs in the safe direction by one message delay. No replicated rule changed:
an exemption is a known log index that no change exceeds, so it works as soon as the leader is upgraded. The first attempt carries no claim.
The leader therefore rewrites only batches that have already conflicted, and the claim uses the clock reading of that very conflict.

## Results

One run each on a shared machine, with 12 gateways. The figures are requests or rounds with status 503.

| Case | 0.2.0 | With arrival times |
|---|--:|--:|
| One key, one client for each gateway, 4 s | 58 of 738 | 0 of 3,613 |
| A DELETE through a paused gateway, after the client's own PUT | 5 of 5 | 0 of 5 |
| A PUT of 256 MiB while the bucket's tags change | 1 of 4 | 0 of 4 |
| CreateBucket beside DeleteBucket, which now repeats the creation | 18 of 1,500 | 0 of 1,500 |

## What stayed, and what else changed

- The plan was to delete the gateway's table of its own writes. It stayed, because a new leader has no records, and without it the
  queued writes of a hot key fail at each election. Followers could keep records too, but would have to decode every batch again.
- A command that waited for its key now goes to the front of the queue, so a DeleteObjects cannot outlast that table.
- Format 1 knows a deleted key only by its hash slot, so no conflict is final there. That is the promise of release 0.1.0.
- `TCP_INFO` counts ticks of the kernel and can overstate an age by 10 ms. That was harmless beside a margin of 250 ms, but the cutoff
  of an undelayed command has none, so arrivals now allow for it.
- Processing a large body counted as delay from its first byte. A client cannot have finished while more bytes follow than the buffers
  hold, so only the last 80 MiB count.

A copy that takes over 250 ms still gets 503 if a request for its key arrives after that and commits first. Behind a proxy, that is
exactly what a client that gave up and moved on looks like. That verdict is superseded: see [backdated writes](backdated-writes.md).
