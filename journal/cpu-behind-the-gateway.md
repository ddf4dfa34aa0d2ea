# CPU behind the gateway's HTTP server

**Problem.** 136,000 requests/s on 16 cores allow about 105 µs for each. The metadata nodes used about 30 µs, the data nodes 30, and a
quarter of a gateway's 85 µs went into its calls to them. The workload is 60 GETs to 8 PUTs of about 5 KB. A request causes 0.35 replica
writes and about 0.22 blob reads.

## Where it went

`perf` with kernel stacks at 66,000 requests/s, and `perf stat` at 78,000, on a shared 32-core AMD EPYC guest:

| For each request | Gateways | Metadata nodes | Data nodes |
|---|--:|--:|--:|
| Share of the CPU | 55% | 24% | 21% |
| Context switches | 0.27 | 0.29 | 0.48 |
| `sendto` | 1.19 | 0.07 | 0.10 |
| `recvfrom` | 2.00 | 0.12 | 0.28 |
| `futex` and `epoll_pwait` | 0.52 | 0.27 | 0.40 |
| `nanosleep` of the runtime's monitor | 0.04 | 0.08 | 0.18 |
| `fdatasync` | 0 | 0.009 | 0.024 |

The monitor and the scheduler took 36% of a data node, and `fdatasync` 15%. A metadata node spent 12% on seeking the first read of each new
key in the memtable, 9% in the scheduler, and 3% on growing the stack of each call's goroutine. A hedge's timer was under 0.3% of all CPU.

## Method

All figures below are from an idle guest of the same kind, with the servers on 16 cores, unless marked "shared".

- A *pair* runs two variants in one cluster: on the two followers, on three data nodes each, or on the two gateways. The figure is the ratio
  of their CPU times over 5 s. Equal variants gave 0.99 to 1.02.
- Pacing changes the peers' costs, so it was switched in a running cluster, in interleaved windows of 0.9 s. The figure is the median of four.

## Changes within a process

| Option | Pair | Verdict |
|---|---|---|
| Huge pages for a metadata node's heap | Member 0.92, and 0.89 (shared) | Kept. The row cache becomes resident sooner |
| A written row enters the row cache, in the middle of its set | Member 0.92, and 0.92 (shared) | Kept |
| Handlers on reused goroutines that write their own response; probes and cached lookups on the connection's goroutine | Member 0.96 for both; 0.98 and 0.98 for each (shared) | Kept |
| A round's slices and map are sized once | Gateway 1.00, and 0.99 (shared). A round of 100 lookups alone: 115 to 127 µs before, 68 to 73 after, and 42% fewer bytes allocated | Kept |
| Binary lists of slots, lookups and results inside the CBOR | Two clusters side by side: gateway 0.98, member 0.99 | Rejected again: 140 lines and a second codec for 1.3% |
| `fdatasync` that gives up its processor at once (`entersyscallblock`) | Data node 1.00, twice | Rejected |
| `preadv2` without the scheduler, so that it wakes no monitor | Data node 0.92. With [the larger timer slack](large-writes.md), 0.98 and 0.99 (shared) | Reverted: a collection would wait for a miss that blocks |
| A timer slack of 1 ms for the monitor alone | Data node 0.88 | It needs `CAP_SYS_NICE`. All threads now have 300 µs |
| `GOMAXPROCS=1` for data nodes | Data node 0.90 | Rejected: large objects need the cores |

I expected the hand-offs in a member to be the largest of these. They were the smallest, because a batch shares them.

## Roofline, and what is left

A profile at 131,000 requests/s, before the larger timer slack. The figures are µs for each request, over all nodes of a role. The floor is the part
of each row that remains with sockets, TLS, checksums, fsync and Pebble as they are.

| Metadata nodes | Now | Floor |
|---|--:|--:|
| Inserting into the memtable, on three members | 3.2 | 3.2 |
| The rest of applying: decoding, rules, encoding rows | 2.8 | |
| Decoding each proposal for the change table | 1.0 | |
| Raft messages and the log. The floor is `fdatasync` | 2.8 | 1.0 |
| Probes and lookups. The floor is the row cache | 1.4 | 1.1 |
| CBOR of rounds | 1.6 | |
| Sockets and TLS. The floor is the system calls | 1.1 | 0.8 |
| Scheduler | 1.8 | |
| The runtime's monitor | 1.0 | |
| Flushes, collection and the rest | 1.4 | |
| Total | 18.1 | 6.1 |

So a PUT costs the three members 83 µs before wake-ups, and a lookup 4 µs.

| Data nodes | Now | Floor |
|---|--:|--:|
| Sockets and TLS. The floor is the system calls and AES-GCM | 4.5 | 2.3 |
| Reading a blob. The floor is `preadv2` | 1.5 | 0.5 |
| Checking a write against the catalog. The floor is the CRC | 1.5 | 0.3 |
| Building and writing the batch. The floor is `pwrite` | 1.5 | 1.0 |
| `fdatasync` | 1.4 | 1.4 |
| Catalog inserts and acknowledgements | 1.5 | |
| Scheduler | 2.6 | |
| The runtime's monitor | 3.2 | |
| The rest | 0.9 | |
| Total | 18.6 | 5.5 |

So a replica write costs 17 µs and a read 7 µs, before sockets and wake-ups.

The calls take 17 of the gateways' 66 µs: writing to the nodes' sockets 5.2, reading from them 1.4, decoding responses and waking their
callers 2.8, joining and awaiting a round 2.0, blob reads 1.4, blob writes 1.9, and commits 2.0.

## Related entries

- [Pacing the calls of a busy gateway](call-pacing.md)
