# Refusals and photos on a saturated CPU

This supersedes the rule of [gateway-queues.md](gateway-queues.md) that a saturated CPU refuses only after 8 s.

## Problem

A pool of connections holds its clients back, so no wait reached 8 s and nothing was ever refused. Instead, the oldest waiters were served after 4 s.
That was the p99 of the admitted GETs in every overload, against about 100 ms in release 0.2.0. The fault went unnoticed because the generator
could not [retry as the SDKs do](../docs/bench.md#overload), or report an attempt's latency apart from the wait in the client.

## Small objects

Each row is one run of `scripts/bench-overload.sh cpu --duration 8s` on a virtual machine with 8 cores. Its closed loop varied from 10,300 to 16,600 requests/s,
so only large differences count. The cells are for 0.9, 1.2 and 2.5 times the capacity.

| Refusals | Completions, % of the capacity | GET p99, ms | p99 of a refusal, s |
|---|---|---|---|
| After 8 s (575910c) | 70, 83, 115 | 4,489, 4,047, 4,063 | None |
| All at once after 15 ms | 23, 27, 32 | 516, 807, 338 | 2.0 |
| One for 8 admissions | 76, 98, 82 | 219, 58, 80 | 3.1 to 4.8 |
| One for 16 admissions (chosen) | 84, 87, 129 | 150, 68, 50 | 4.6 to 6.8 |

Quick refusals of a large excess cannot keep the throughput. With three attempts at 1.2 times the capacity, keeping 90% means 1.7 refusals for each answer,
so a refusal would have to cost under 7% of an answer. The system calls that both need are a third of the profile. The pace therefore refuses an excess of about 3%
quickly, and lets the rest hold their connections. `admission/saturation_test.go` checks both cases on a model of one core, and fails on the former queue.

One counter replaces the two that release 0.2.0 had. The credit of 8,192 admissions both bounds a burst of refusals and exempts a small backlog.

### What an overload costs

On a machine with 32 cores that ran the four factors side by side, overloads of 8 s completed only 77 to 84% of the capacity, in two runs. A load of 0.9 times
the capacity completed 77 and 87%, and had refusals. A third run timed out while it drained. The difference of two profiles shows where the time went:

| Cost | Share of the core |
|---|--:|
| Accepting the clients' 4,096 connections, and the first use of their stacks and buffers | About 8% of 8 s |
| Checking the signature a second time, to name the queue | 2.9% |
| The rest of the queue | 1.9% |
| The refusals, by calculation | 4% |
| Reading the 4,096 requests that still wait at the end, by calculation | 2.5% of 8 s |

A request that names the key of its connection's previous request now enters that key's queue unchecked. [An earlier entry](admission-control.md#options-for-the-queue) rejected
that because proxies share connections, but the trust ends after one request, so forgeries can at most double a key's load. Its gain rests on the profile, and was not
measured alone. The benchmark's overloads now last 20 s, which dilutes the costs that occur once. [The summary of the runs](performance-tables.md#overload) has those figures.
One of its runs at five times the capacity had not drained after 430 s. That machine's load average was above 8 on 8 cores, and the cause was not identified.

### Late waiters

The newest waiter goes first, but whenever the new ones ran out, the queue admitted those whose refusal the pace had deferred, up to 1.5 s late. During an overload, a waiter that is older than twice the target delay now only
awaits its refusal. In the model of `backlog_test.go`, the longest admitted wait at 1.2 to 5 times the capacity is then 40 ms, and the gate stays fully used. Refusing such a waiter whenever a unit is free was rejected on paper,
because a free unit does not mean an idle core.

The table has a gateway on one core of a 32-core virtual machine, whose host withheld up to 5% of the CPU time. A closed loop of 4,096 clients without retries was measured for 8 s after 9 s, in three alternating pairs of runs.
A closed loop of 128 made 8,000 to 12,900 requests/s.

| | Requests/s, thousands | Of those, timely | GET p99, ms |
|---|---|---|---|
| Before | 5.5, 6.2; 4.0, 6.2; 7.6, 6.3 | 3.4, 4.2; 2.5, 4.1; 6.2, 4.5 | 1,368, 1,262; 1,335, 860; 913, 1,311 |
| After | 7.3, 6.7; 5.3, 3.2; 5.6, 6.0 | 6.2, 5.6; 4.4, 2.5; 4.0, 4.7 | 81, 83; 315, **4,030**; 97, 129 |

In seven runs on a busy machine, the GET p99 was 54 to 305 ms instead of 623 to 1,352, but the rate was on average 77% of the smaller loop's instead of 88%.
`scripts/bench-overload.sh cpu --duration 8s` at 1.2 times the capacity, which includes the start of the overload, shows no clear change: 72, 77 and 69% of the capacity against 76, 66 and 80%, with a GET p99 of 161 to 383 ms against 219 to 397.

**What remains.** A backlog is a burst, whose requests are served however late, until it is 2 s old and its queue has admitted 8,192 requests. On one slow core, the queue of writes needs 10 to 20 s for those.
That is the likely cause of the run with 4,030 ms, which was not traced. A credit that the queues of reads and writes share would shorten it, and was not tried.

## Photos

A slot covers only the lookup, so hundreds of photos were runnable at once. Lookups then took so long that thumbnails queued for slots behind photos.
The first guess was that spooling the apparently slow clients took the CPU. These are single runs on the same virtual machine:

| Variant | Objects of 1 MB at 1.2 and 2.5 times the capacity | The photo feed at 60:1, at 2.5 times |
|---|---|---|
| No bound | 70% and 63% | 75%, and a thumbnail p99 of 627 ms |
| No spool | 74% and 77% | Not run |
| 8 MiB for each core and round of the scheduler (chosen) | 106% and 74% | 108 and 134% of the bytes, and 729 and 165 ms |

The feed's closed loops were 5,600 requests/s without the bound and 3,700 with it. That was the host: in four alternating runs of GETs on another, busy machine,
one core served 4,853 to 5,429 a second with the bound, and 3,517 to 4,937 without. A weighted slot, as in release 0.2.0, cannot tell a thumbnail from a photo before the lookup. A permit for the whole
response would let slow clients exhaust the limit.

## A request that need not wait

Detecting stalls read the clock and swapped a shared word in every admission. The handler now passes the time that it already has.
`BenchmarkUncontendedRequest` took 40 to 47 ns before and 12 to 19 ns after (16af239), against 8 to 12 ns in release 0.2.0, in three alternating runs on a busy machine.
