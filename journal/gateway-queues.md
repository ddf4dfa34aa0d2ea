# One rule for a gateway's queues

This supersedes the queue and the weights of [admission-control.md](admission-control.md). The limits still never fall with latency.

Its treatment of a saturated CPU is superseded by [saturated-cpu.md](saturated-cpu.md), and that of transfers by [proportional-shedding.md](proportional-shedding.md).

## Problem

A request held its slot while it waited for a disk, and a photo weighed 31 slots. A gateway therefore admitted 32 photos. It served
about 610 of 850 GETs a second from 28 emulated hard disks that were half idle, and an overload of photos failed 14% of the thumbnails in its
own cache. The queue had fifteen constants and five regimes, and needed a stall clock and the pause detector to tell a stall from an overload.

## Design

A slot now covers only the CPU and the index. [Bytes in flight](bytes-in-flight.md) have their own limit, and the disks their own queue.
Transfers of up to 256 KiB have a separate queue for memory and for the link. It holds few bytes, so the existing rule of fair shares serves it first.

In a first-in, first-out queue below its capacity, no wait exceeds the stall that caused it. A wait of 2 s therefore shows an overload.
From that first refusal on, the timeout is the target delay, until nothing has been refused for 0.5 s.

## Options

These are results of `gate_test.go`, which runs 16 random services in virtual time.

| Option | Outcome |
|---|---|
| Serve the newest first whenever the oldest is late (code not kept) | After a long stall, the p99 wait was 685 to 1,003 ms in three seeds, against a bound of 500 ms |
| End an overload after 1 s without a refusal (code not kept) | Four seeds refused 39 to 100 requests more than a second after a stall |
| Serve the newest first only while the CPU is saturated, and end after 0.5 s (chosen) | No refusal below the capacity, and at least 90% of the capacity at 1.1 to 5 times it |

The price is a regression: the reaction is later. At L times the capacity, the wait reaches 2 s after 2L / (L − 1) seconds: 2.5 s at five times and 12 s at 1.2 times.
The former queue began to refuse after 1 to 4 s. At 1.1 times the capacity the overload can also lapse, and the p99 wait was then up to 2 s instead of
under 0.5 s. The test's bound for that factor was raised accordingly, and its warm-up from 3 s to between 5 and 12 s.
A saturated CPU no longer refuses a small excess quickly, and the test of that was deleted.

### Noticing a slight overload

A second rule undid the first of those regressions, and the test has its former warm-up and bounds again. A backlog that is 2 s old also shows an
overload, unless a stall explains it. Any gap between two admissions counts as a stall, so neither a pause detector nor the client has to report one.

| Option | Outcome with the former test |
|---|---|
| Every gap, counted as at most 2 s, may take 20 times as long to drain (code not kept) | 7 of 16 seeds failed, because an idle gate counted as stalled |
| Only gaps from 0.1 to 2 s count (chosen) | All seeds pass, also in the tests of elections and pauses |

The results below precede this rule.

## Results

Single runs on emulated hard disks, on a shared machine. The clients make three attempts with backoff, and never drop their backlog.
The data nodes have their own queue in all rows.

| Scenario | Result |
|---|---|
| 850 GETs of 2 MB a second, 28 disks, one gateway | All served, with the disks 60% busy |
| 900 photos and 2,100 cached thumbnails a second, six disks | The disks are 95% busy and serve 377 photos a second. No thumbnail fails, and their p99 is 6 ms |
| 1,000 thumbnails a second on three disks | 480 a second complete with the disks 94% busy, including every PUT |
| 600 photos a second at 60:8 on six disks | 171 a second complete with the disks 90% busy. PUTs are 23% of them |
| 30 objects of 20 MB a second on six disks | 20 a second complete with the disks 74 to 85% busy, including every PUT. No download is aborted |

A gateway on one core of a virtual machine completed 9,100 small requests a second when offered 13,000, and 10,100 when offered 45,000. One attempt failed, PUTs kept
their share, and the GET p99 was 10 ms in the first 3 s after the backlog had drained. The first 3 s, which opened 8,000 connections, reached only 5,100.

In each row of the table, the median latency of GETs was normal in the first whole interval of 5 s after the clients' backlog had drained.

## The limits and their waits

| `resource` | Limit | Longest wait during an overload |
|---|---|--:|
| `reads`, `writes` | `--max-requests` | 15 ms, 75 ms |
| `memory` | `--transfer-memory` | 250 ms |
| `link` | The bytes in flight, which are limited to what the network carries in 0.5 s | 100 ms |
| `cpu` | A saturated gateway starts 8 MiB of transfers at a time on each core | 50 ms |
| `index` | 64 pages of listings, and 6,000 keys of DeleteObjects, at a time | 1 s |
| `share` | The [share of an access key](../docs/gateways.md) | 1 s |
| `limit` | A [limit of an access key](../docs/access.md) | None |

Add gateways before `photostore_gateway_cpu_saturated` shows that their cores are full. A refusal costs nearly as much CPU as a small answer, so a saturated
gateway serves the newest requests first, and refuses an excess of more than 3% only after 1.5 s. The first refusals can take 3 s, and until then some successful requests take as long.

Put a gateway behind a load balancer if it serves only cached objects to distant clients. Otherwise it notices a full link only at a delay of 100 ms or at heavy packet loss.

A gateway that is short of CPU sends its calls in larger batches, which delays a lookup or a small blob by up to 3 ms and a commit by up to 12 ms.
