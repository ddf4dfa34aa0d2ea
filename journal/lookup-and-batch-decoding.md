# Where release 0.3.0 had added CPU time to a small request

## Problem

[A closed loop of small objects was 4.5% slower than at 17cd21c](performance-0.3.0.md). The rate of one binary varies by more than that from run to run,
and the guests have no instruction counters.

## Method

Two clusters ran **at the same time** on the same 8 cores, each with a closed loop of 512 clients for 15 s, so the host disturbed both alike. The figure is the ratio
of their servers' CPU time for each request. Equal binaries gave 0.993 and 1.007, while their absolute figures moved by a quarter. Main gave 1.093, 1.071, 1.074 and 1.072
against 17cd21c. `perf record -g` then showed the differences for each role.

| Cause | Added µs for each request, of about 125 on 16 cores |
|---|--:|
| Page faults of the members, whose heap may double since [its pacing was deleted](index-packages.md#deleted-mechanisms). They had ended after about 900,000 requests | 2.3 |
| The members' CBOR: each batch was decoded three times instead of twice, and a query's result had gained fields, which reflection visits even when they are empty | 2.0, including some of those faults |
| The gateway drew up to 64 partitions for a write while nodes seemed late | 0.8 |
| The gateway read each upload into new memory, because the cache [without slabs](cache-marking.md) kept the pooled buffers | 0.6 |
| The data nodes, in no single function | 1.1 |

The suspects had been the clock in admission, the disk queue, the leader's table of arrivals and the new signature checks. None of them stood out in the profiles.

## Options

| Option | Ratio of CPU time | Verdict |
|---|---|---|
| A member decodes each batch once (31a4da5). A lookup's result has four fields, and messages and rounds reuse their memory (26f00a0) | 1.032, 1.016 and 1.035 against 17cd21c | Kept. The two were not measured apart |
| Profile-guided optimization | 0.960 and 0.998 against the same code | Rejected for the third time. It needs a stored profile of one workload |
| `GOGC=400` on every node, without shrinking stacks | 1.025 and 0.996 | Rejected |
| Twice the interval between a busy gateway's commits | 1.045 and 1.026 | Rejected; the code was not kept |
| The longer commit interval of a data node from 300 writes/s instead of 5,000 | 0.993 and 1.036 | Rejected; the code was not kept |
| A timer slack of 800 µs instead of 300 | 0.970, 1.006 and 0.974 against 17cd21c, where the same code with 300 µs gave 1.021, 1.026 and 1.018 | Rejected; the code was not kept. It gains under 5%, delays every timer, and its cost to reads from disks was not measured |

On 16 cores, closed loops then reached 130,600 and 136,100 requests/s, against 133,300 to 139,000 for 17cd21c.

## Result

With [the slabs](cache-marking.md), bc4e43b gave 0.992, 1.035 and 1.051 against 17cd21c, and 1.018, 0.989, 0.957 and 1.013 when the two clusters exchanged their ports and their order of starting.
The mean is 1.008, so the CPU time is level, with no margin. In the last four runs, the data nodes' writes and context switches were within 3% of each other.

All other ratios in this entry and in [the next](small-mechanisms-alone.md) had the variant in the second position, and may therefore be too high by about 0.015.
The members' page faults remain, and add about 1% while their heaps first grow.
