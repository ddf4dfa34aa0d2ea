# Credit for the garbage collector

## Problem

A gateway [serves almost nothing while it marks](cache-marking.md). That takes 20 to 50 ms about every 5 s, and near the highest rate the backlog then lasts ten times as long.
Earlier entries shortened the marking. With 4,000 connections it still takes 200 ms of CPU time, half in the goroutines' stacks and half in the heap.

The cause is in `gcAssistAlloc`. Each goroutine's first allocation in a cycle owes at least 64 KiB of scan work. It may take that from the credit of the background workers,
which is zero when a cycle begins. A gateway has 30 to 50 MB to scan, so its first 500 to 800 busy connections do all of the marking, on every processor at once.

## Options

| Option | Verdict |
|---|---|
| No collections, as a bound | At 100,000 requests/s the GET p99 was 38 ms against 49 to 53. Later steps collapsed on page faults, as the heap grew by gigabytes |
| Starting a cycle early | [Tried before](cache-slabs.md). The minimum does not depend on the pacing |
| No goroutine for an idle connection | [Tried before](connection-parking.md). A shorter idle time would add its cost to the burst after each stall |
| A large array of nil pointers, which is cheap to scan | Not built. In the heap it is scanned after the stacks, which is too late. As a global variable, it would slow every process of the executable |
| **Early goroutines with large, empty frames** | Chosen. The runtime credits a stack with its size, and scans the oldest goroutines first |

The package `gccredit` starts one goroutine for each 128 KiB. A gateway gives it a thirty-second of `--memory`, up to 128 MiB, and the load generator 64 MiB.

## Result

Five forced collections under a closed loop of 900 clients, with four processors for the gateway, from `GODEBUG=gctrace=1`:

| | Without credit | With 64 MiB |
|---|---|---|
| CPU time in assists, ms | 29; 27; 31; 10; 28 | 0.7; 9; 0.6; 12; 0.3 |
| Duration of the marking, ms | 23; 24; 21; 34; 26 | 41; 102; 67; 52; 78 |
| Allocated meanwhile, MB | 0; 1; 2; 2; 1 | 2; 4; 4; 2; 4 |

The marking takes longer, because one processor does it, and the requests continue.

Latency was measured in an open loop of 26,000 requests/s, on five cores of a shared machine, with a forced collection in every other second. Five runs of each variant alternated.

| GET p99 of a second, ms: median and range of 20 | Without credit | With 64 MiB |
|---|---|---|
| Seconds with a collection | 21 (6 to 53) | 16 (8 to 72) |
| Other seconds | 10 (5 to 26) | 10 (5 to 39) |

The credit won three of the five pairs clearly and lost two, so this shows a direction and no size. An earlier series was void, because the machine stalled in three of its eight runs.
Under a host that withheld half of the CPU time, marking with credit took up to 280 ms.
