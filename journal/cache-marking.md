# A gateway's garbage collections decide its highest rate

This supersedes the verdict on slabs in [small-gains-add-up.md](small-gains-add-up.md).

## Problem

[The highest rate for small objects was 8% below that of 17cd21c](performance-0.3.0.md), and a closed loop only 4.5%. After
[the CPU time was level again](lookup-and-batch-decoding.md), more GETs were still late near the highest rate.

At 120,000 requests/s, the median GET takes 4 ms. Each gateway collects garbage about every 6 s, and about as many seconds miss the latency limit as there are collections.
A gateway serves almost nothing while it marks, because every connection's next allocation assists ([cache-slabs.md](cache-slabs.md)). With a tenth of
the capacity spare, the backlog then lasts ten times as long. A closed loop builds no backlog, and that was the wrong guess: the slabs had been deleted twice on closed loops.

## Method

The machines were otherwise idle AMD EPYC guests with 32 cores, of which the servers had 16. Each run had a new cluster, a closed loop of 1,024 clients for a few seconds,
and then an open loop of 12 s at 90 or 93% of the first closed loop's rate. The variants ran in turn. "Late" is the share of requests over their latency limit.
"Marking" covers the last two collections of one gateway in each run, from `GODEBUG=gctrace=1`.

## Options

| First guest, 120,000 requests/s | Marking, ms | Late, % | GET p99, ms |
|---|--:|---|---|
| 17cd21c, which has slabs | 13 to 20 | 1.6; 1.3; 1.1 | 63; 56; 53 |
| Three heap objects for each cached blob, in a linked list | 34 to 44 | 4.6; 1.6 | 94; 62 |
| One object for each blob, with the entries in arrays (9568aa2) | 22 to 36 | 1.3; 1.2; 0.5 | 58; 55; 44 |
| The same with `--max-requests 4096` | 24 to 34 | 0.6; 0.8 | 43; 49 |
| The same with twice the pacing factor, and 10 ms between a busy node's commits | 21 to 30 | 0.9; 1.5 | 49; 58 |

| Second guest, 117,000 requests/s | Marking, ms | Late, % | GET p99, ms |
|---|--:|---|---|
| 17cd21c | 20 to 31 | 1.4; 6.8 | 65; 130 |
| One object for each blob, and stacks that do not shrink | 26 to 37 | 2.8; 9.0; 2.6 | 77; 138; 74 |
| **Slabs, and stacks that do not shrink (chosen, b4c5a6e)** | 20 to 32 | 0.4; 3.4; 1.2 | 41; 88; 56 |
| The same with `--max-requests 2048` | 13 to 28 | 0.8; 1.0; 1.8 | 49; 53; 66 |

The host took CPU time from the second guest in most runs. Each run with slabs was next to the one above it in the table, and had under half as many late requests.
We had expected the arrays to match the slabs, because a loop that only collects marked them in 12 ms of CPU time, against 65 ms or more for the list.
But each evicted blob is then garbage, which was a quarter of all allocation, so collections came every 5.6 s instead of every 7 s.

A higher request limit and longer intervals made no difference beyond the noise. They were settings of a trial build, whose code was not kept.

A repetition on 27e1cc7 was void. The guest's CPUs waited for the host for 91 to 188 s in each run of 30 s, and both binaries missed the limits at 80,000 requests/s:
8, 67 and 6% of the requests were late with 17cd21c, and 89, 11 and 4% with 27e1cc7.

## Stacks

A request needs a stack of 16 KiB, and a waiting connection uses under a quarter of that. Each collection therefore copied every such stack to a smaller one, and the
next request copied it back. A program cannot set `GODEBUG=gcshrinkstackoff=1` for itself, so the connection's loop holds 4 KiB of padding (b2c624c).

In one profile each of 17 s, with 4,000 clients on a shared machine, shrinking and growing stacks took 0.55 s without the padding and 0.02 s with it. Marking
and sweeping took about 0.9 s besides. The stacks' memory did not grow: it was 73 MB without the padding and 66 MB with it. Its effect on the p99 was not measured apart from that of the slabs.
