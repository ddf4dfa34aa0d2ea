# Slabs in the blob cache

The entry [A gateway's CPU for each request, and its latency near saturation](gateway-cpu.md) states the problem and the method.
The slabs were [deleted later](small-gains-add-up.md), and then [restored](cache-marking.md).

## Collections still stop the gateway

The search for the highest rate ended at 69,800/s once, and was cut off twice. A step of 3 s at 97,200/s had a GET p99 of 19 ms, yet most
runs from 90,000 to 100,000/s had 3 to 6% of their GETs over 50 ms. That suggests a periodic stall, which a closed loop hides.

Marking took 15, 26 and 58 ms at live heaps of 134, 281 and 509 MB, nearly all of it blob cache. In those times the heap grew by only 1 or 2 MB,
so hardly any request was served. On a shared machine, the trace showed most of the marking in assists of allocating goroutines.

My wrong guess was that the runtime starts a cycle too close to its goal. Starting it at 70% of the allowed growth left the share of assists at
about 70%. The likely cause is that each goroutine's first allocation in a cycle assists with at least 64 KiB of scanning (`gcOverAssistWork`),
so a few hundred connections do all the marking at once. Pacing cannot change that. The remedy to try is less to mark: a cache entry is three heap
objects today, and could be a pointer-free index into large slabs.

## Slabs halve the marking

Blobs under 64 KiB now share slabs of 1 MiB with a pointer-free index, and a hit copies its blob out (`dataclient/cache_slab.go`). Eviction is still SIEVE,
for each blob. Pinning a slab would spare the copy, but a slow client could then hold 1 MiB for a blob of 4 KiB.

Alternating open loops with `GODEBUG=gctrace=1`, a new cluster for each. The host withheld CPU time from the guest in most runs, so that is listed too.

| 80,000/s for 9 s | Before | With slabs |
|---|---|---|
| Marking in the last cycle of each gateway, at 390 to 570 MB live, ms | 48, 45; 80, 60; 47, 46 | 25, 40; 48, 25; 23, 17 |
| GET p99, ms | 181; 226; 53 | 211; 157; 46 |
| Refused | 0; 8,329; 0 | 3,409; 1,854; 0 |
| Server CPU for each request, µs | 170; 169; 169 | 170; 172; 168 |
| Time that the guest's CPUs waited for the host, s | 10.6; 23.5; 0.4 | 26.2; 1.1; 0.2 |

At 85,000/s on a guest that waited for 9 to 97 s, the p99 was 1,155, 1,368 and 258 ms before, and 700, 832 and 213 ms with slabs.
Three more pairs at 80,000/s ran slabs first, and waited for 0.3 to 11 s. Marking took 28 to 52 ms before, and 11 to 29 ms with slabs.
The p99 was 77, 42 and 60 ms before, and 32, 58 and 57 ms with slabs. None was refused.

The gain in marking is clear. That in p99 is smaller than the differences between runs.

So the cache was only half of the cause. In a profile with slabs, on a shared machine, about half of marking is scanning and shrinking
goroutine stacks, whose number follows the connections. `GODEBUG=gcshrinkstackoff=1` was not tried.

The other processes were left alone. In the runs at 85,000/s the generator did not collect after its preload. In their last cycles, a metadata node marked
for 4 to 29 ms and a data node for 1 to 9 ms, mostly in background workers.

[A later entry](gateway-roofline.md) continues with the stacks, and measures the options that were not built here.
