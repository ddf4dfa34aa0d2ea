# Parking idle connections

The entry [What is left of a gateway's CPU, and what makes its tail](gateway-roofline.md) states the problem and the method.
Parking was [deleted later](gateway-deletions.md).

## The tail

At 112,000/s on separate cores, the median GET took 3 to 10 ms in every second. The p99 was 13 to 53 ms in most, and 65 to 1,122 ms in seven of twenty,
nearly all within two seconds after a gateway's collection. Each gateway collected every 6.4 s:

1. Marking took 20 to 26 ms, in which the heap grew by 1 MB: every goroutine that allocates first scans 64 KiB, so no request proceeds.
2. Sweeping then took 7% of the CPU for 0.4 s, and growing the shrunken stacks 1% (shared). That is half of what was spare.
3. The backlog's wait passed 30 ms, the [admission queue](admission-control.md) turned to the newest first, and the oldest waited until it had drained.

Marking takes about 40 µs of CPU for each connection: 40% in its stack of 17 frames, and most of the rest in its two dozen objects. Most connections are idle,
because a client keeps those that it opened in the last backlog.

| Option | Result | Verdict |
|---|---|---|
| `GODEBUG=gcshrinkstackoff=1` | Pair: marking took 8 to 13 ms against 12 to 18 ms. Shrinking is 7% of marking in a profile | Rejected: a program cannot set it for itself, and a stack would never shrink |
| Less garbage, here and in the lookups | 4.5 KB for each request before, and 3.1 KB after | Kept |
| Parking: a connection that is idle for 2 s gives up its goroutine and its buffer, and waits in an epoll set | Pair (shared) with 8,000 idle connections each: marking took 39 to 96 ms of CPU against 132 to 214 ms, and the live heap was 140 MB smaller | Kept in 0.2.0, and [deleted](gateway-deletions.md) afterwards |

Parking by itself, at 118,000/s for 13 s on separate cores, in three alternating runs:

| | Without | With |
|---|---|---|
| Marking, median and range of 18 collections, ms | 25.5 (15 to 30) | 17 (12 to 27) |
| GET p99, ms | 205; 191; 77 | 268; 186; 53 |
| Time that the guest's CPUs waited for the host, s | 4.3; 2.8; 0.5 | 13.3 (with three profiles); 0.9; 0.3 |

Marking is shorter, but the p99 shows no gain at this rate: a backlog every few seconds keeps most connections from being idle for 2 s.
