# Fair shares of access keys

## Problem

The gates gave each access key its own queue, but only once a gate was full, and a slot counted a DeleteObjects of 1,000 keys like a thumbnail.
Sixteen clients of DeleteObjects filled no gate and still took another key's PUT p99 to 350 ms and more. With 256 clients, that key's PUTs failed in the commit queue.
Listings, copies and large PUTs did the same through the run queues of every process.

## Options

| Option | Outcome |
|---|---|
| Fair queues inside the metadata client | Not built. They reorder only what has not been sent: 16 batches of 512 commands would still be ahead, and they do nothing for copies or the CPU |
| A constant bound on a key's cost while another key is active | Not built. A bound that protects a feed on four cores starves a job on hard disks, and a monitoring probe would switch it on |
| A token bucket for each key, whose rate follows the others' latency | Not built. A rate slightly above the capacity builds an unbounded queue, whereas a window's queue is proportional to it |
| Constant bounds on listings and bulk deletes (chosen) | They keep the queues of the metadata group short without any feedback, also if the flood was there first |
| A window for each key, which follows the lighter keys' latency (chosen) | It covers every bottleneck, also those behind the gateway. Linux's `io.latency` controller has the same idea |

A request is charged after its signature has been verified, so the main job pays for no second verification, and a forgery cannot reach another key's account.
A transfer is charged for one blob at a time, and a slow client's charge ends after 0.1 s.

## When the flood is not the cause

[An earlier limit that followed latency](adaptive-request-limit.md) collapsed. This one acts only between keys, but a slow disk can still make a light key late beside an innocent heavy one.
`admission/shares_test.go` has both cases in virtual time: floods of three costs, and a delay of 60 or 300 ms that begins under a steady job.

| Rule for giving up | Floods, feed p99 | A delay of 60 ms, the job's p99 |
|---|---|---|
| At half of the cost that the key had while the others were timely | Up to 58 ms | 1.2 s, and 19,237 refusals |
| When the key has lost half of its peak throughput | 109 ms to 1.7 s | 213 ms |
| The same with its mean throughput, and three rounds that do not overlap | 109 ms with large requests | 404 ms |
| When the window has halved, the throughput has fallen, and the latency has not (chosen) | 26 to 35 ms | Under 240 ms, without a refusal |

A key is throttled only if its window stays full while it grows, or if a quarter of a lighter key's recent rounds are late. A burst or a brief stall does neither.
Throughput alone was the wrong guess. Large requests that share a queue end in waves, so any short interval can look starved. Three more faults showed only in traces:

- Requests that were measured while the former window drained caused further reductions, down to the minimum. Rounds now begin after the drain.
- A flood that completed nothing for 3 s had no new cost, and counted as the lighter key. Cost in progress now counts too.
- A tolerance that left the pressure exactly at the threshold started the next trial at once.

## Results

`scripts/bench-fairness.sh` on an idle virtual machine with 32 AMD EPYC cores. Each cluster had five cores and a `tmpfs`, and four ran side by side. The feed sends 1,000 requests/s for 8 s.
Each cell is the range of three alternating runs. The first build admitted 32 pages of listings and 4,000 deleted keys at a time.

| Flood, clients | GET p99 before, ms | After | PUT p99 before, ms | After | Flood alone before, a second | After |
|---|--:|--:|--:|--:|--:|--:|
| DeleteObjects, 16 | 78 to 163 | 27 to 36 | 350 to 827 | 123 to 138 | 76 to 90 | 69 to 73 |
| DeleteObjects, 256 | 922 to 1,294 | 32 to 39 | 4,456 to 8,028 | 114 to 133 | 20 to 29 | 42 to 60 |
| LIST, 256 | 75 to 104 | 14 to 17 | 291 to 430 | 40 to 53 | 1,945 to 2,379 | 1,572 to 1,722 |
| LIST, 1,024 | 426 to 1,278 | 15 to 17 | 782 to 2,523 | 45 to 55 | 1,365 to 1,659 | 1,324 to 1,466 |
| Copies of 8 MiB, 256 | 231 to 457 | 38 to 41 | 350 to 1,679 | 76 to 82 | 21 to 58 | 21 to 77 |
| PUTs of 8 MiB, 256 | 463 to 1,729 | 47 to 92 | 578 to 1,860 | 68 to 136 | 29 to 56 | 39 to 52 |
| GETs of 8 MiB, 256 | 12 to 16 | 10 to 15 | 25 to 29 | 21 to 24 | 556 to 734 | 613 to 694 |
| The same, anonymous | 9 to 12 | 9 to 12 | 14 to 21 | 16 to 21 | 646 to 747 | 704 to 722 |
| Small GETs, 1,024 | 9 to 11 | 9 to 10 | 15 to 23 | 14 to 19 | 28,768 to 39,325 | 32,257 to 35,487 |
| Forged GETs, 1,024 | 7 to 29 | 9 to 10 | 14 to 49 | 16 to 19 | 26,692 to 30,645 | 28,188 to 35,036 |

Before, 204 to 342 requests of the feed failed beside 256 clients of DeleteObjects. Afterwards none failed beside any flood. The last four floods were limited by their generator, and did no harm
before either. A closed loop of the main job served 24,200 to 37,400 requests/s before, and 26,200 to 32,800 after.

Two rows missed. Listings and deletes alone lost up to a quarter, so their bounds rose to 64 pages and 6,000 keys. And the flood of PUTs delayed the feed whenever
200 of its waiters were refused at once and sent their bodies again, so a window now spreads its refusals.

Those changes have been measured only on a shared machine at a load average of 35 to 70, with four cores, in one run each. There the feed's GET p99 fell from 762 to 86 ms beside the PUTs, from 183 to 47 ms
beside 16 clients of DeleteObjects, and from 528 to 70 ms beside 256 of LIST. Alone, the listings served 950 a second against 1,021 before, and the deletes 46 against 54.
On five cores at a load average of about 10, the final build had these GET and PUT p99: 39 and 152 ms beside 16 clients of DeleteObjects, 36 and 150 beside 256, 24 and 71 beside the listings,
and 38 and 74 beside the copies. **The flood of large PUTs still misses the limits in most runs:** 41 and 70, 207 and 299, and 406 and 602 ms.
Traces show the cause at its start: the window doubled to as much as 1.3 GiB before the feed was late. Allowing only the slowest growth while little of the window's work had ended gave GET p99 of
49, 141 and 45 ms. It is not kept, because it also took the innocent job's p99 at a delay of 300 ms from 1.0 to 1.27 s, above its test's bound.

## The start of a flood of uploads

The window grew by a factor in every 50 ms, but an upload's work follows its body, so the feed's latency lagged by a round trip. A window of writes now grows by a quarter of the cost that has ended,
or by its initial size if that is more. The table has the feed's p99 in the model of `shares_test.go`, in ms, by the time that a body takes.

| Growth in an adjustment | 0.1 s | 0.5 s | 2 s | Outcome |
|---|--:|--:|--:|---|
| The cost that has ended | 28 | 28 | 1 | Uploads over a slow network would need many round trips to start |
| That, or 5% | 34 | 64 | 302 | On real processes the window still overshot threefold, and the feed's GET p99 was 61 to 348 ms in five runs |
| A quarter of that, or the initial window (chosen) | 27 | 34 | 51 | The window stayed within its later range, and the GET p99 was 43, 57, 77 and 89 ms |

Those processes ran `scripts/bench-fairness.sh put:256` at 300 requests/s on three cores of a busy machine. The former rule gave 76 and 684 ms there.

On a virtual machine with 32 AMD EPYC cores, with five for the servers and the script's defaults, each version ran three times three floods, alternately. The host withheld up to 5% of the CPU time.

| | GET p99, ms | PUT p99, ms | Flood, PUTs/s |
|---|---|---|---|
| Before | 582, 99, 40; 69, 81, 92; 44, 52, 197 | 89 to 831 | 11 to 54, median 42 |
| After | 42, 40, 42; 37, 40, 42; 38, 35, 41 | 68 to 194 | 28 to 43, median 38 |

## Reads and stalled writes

Two mechanisms let stalled writes stop reads. Uploads could take all of the transfer memory, and now get three quarters.
And reads [waited behind a backlog of writes](proportional-shedding.md), unless no write had ended for 0.5 s. That rule missed the start of every stall, and any stall that spared a few writes.
It is deleted, and uploads still wait behind a backlog of reads. In the model of `link_test.go`, uploads now get 0.73 to 0.80 of their share at 2.5 and 5 times the capacity instead of 0.94 to 1.12,
and reads get 1.07 to 1.14. On emulated disks uploads had been getting up to 1.9 times their share. That case was not measured again. [A later change](proportional-shedding.md#one-backlog-for-uploads) restored their share.

## Limits of the protection

The gateway measures each key's load: its requests, its bytes, and the entries that it lists or deletes. When a lighter key approaches a latency of 50 ms for reads or
250 ms for writes, the gateway admits less work from the heavier keys. Their excess waits, and gets `503 SlowDown` after about 2 s.
The protection has these limits:

- A key that starts during a flood is slow for a few seconds, until the admitted work is done.
- Each gateway decides alone, and protects only keys that send it about one request a second or more.
- If the lighter key is slow for another reason, such as a slow disk, the heavier keys are limited for about a second before the gateway notices that.
