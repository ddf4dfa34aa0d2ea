# Transfers with clients on a congested link

## Problem

The [bytes in flight](proportional-shedding.md) counted only calls to data nodes. Responses from the cache and bodies that were still arriving had no bound, because a slow client must
hold none. On a saturated link, thousands of them competed with the few connections to other nodes. Lookups and writes then sat in TCP's retransmission timeouts, the link
was half idle for seconds, and cached thumbnails failed.

## Options

`scripts/bench-overload.sh link` ran against a gateway on a virtual machine whose link was capped at 600 Mbit/s each way. Its packets have 60,000 bytes and its queue holds about 50 ms,
so even a closed loop of 48 clients retransmits a fifth of its bytes. The figures are for five times the capacity. They count the bytes of completed GETs, plus three times those of PUTs,
relative to that closed loop. Each is one run, and some rows mix two sizes of the cache.

| Option | Bytes, % | Failed thumbnails | Thumbnail p99, s | Drain, s |
|---|---|---|---|---|
| Refused bodies are read for 0.5 s, on a gateway with two cores | 39 | 520 | 18 | 41 |
| Refused bodies are not read, on the same gateway | 85 | 82 | 7.4 | 14 |
| The same with four cores, as in all later rows (9bc1aa5) | 80, 73, 79, 76 | 0 | 3.3 to 4.1 | 12 to 27 |
| A bound on whole transfers while the host retransmits 5% of its segments (code not kept) | 61, 45, 78, 82 | Up to 233 | 3.2 to 6.1 | 23 to 41 |
| That bound at all times (code not kept) | 77, 81 | 0 | 0.7 to 0.8 | 4 to 13 |
| The same with `--expect-continue` | 101, 88 | 0 | 0.5 to 0.6 | 3 to 5 |
| A bound while the connections to other nodes lose 256 KiB in 0.1 s (6a472f3) | 70 | 0 | 3.3 | 20 |
| The same with `--expect-continue` | 97, 86 | 0 | 1.3 to 2.5 | 5 to 14 |
| The loss is summed over a second (2e09d73) | 90, 86, 65 | 0 | 1.2 to 2.5 | 7 to 20 |
| Once congested, a loss of 1% suffices, however few bytes it is (36564d1, chosen) | 77, 73, 102 | 0 | 2.0 to 3.3 | 10 to 32 |
| The same with `--expect-continue` | 94, 89, 93 | 0 | 2.3 to 3.5 | 11 to 20 |
| Thresholds of 2% and 0.5% instead of 5% and 1% (code not kept) | 59, 104, 67 | 0 | 1.2 to 2.2 | 4 to 12 |

The host's counters were a wrong guess: the machine's tunnel sent so many small segments that the ratio never reached 1%. Loss on the clients' own connections was rejected on paper, because
poor mobile networks would then limit an idle link. So was a limit that follows the round trip, which any added delay would collapse. In the run with 70%, a quarter of the transfer memory
was in use, which shows that the bound was off.

The runs vary more than the last options differ, so the gain in bytes at five times the capacity is not established. At 2.5 times, the runs without this bound carried 55 to 109% and drained in 9 to 29 s,
and those with it 81 to 104% in 4 to 18 s. In the runs in which the bound stayed on, the median PUT took 0.4 s instead of about 3 s. After these measurements, a congestion was shortened from 2 s to 1.7 s,
because one burst of loss could otherwise cause refusals.

## What remains

- A client without `Expect: 100-continue` sends a receive window of each refused upload. At five times the capacity, the gateway received 60 to 75 MB/s, of which less than half were useful.
  The incoming link is then full.
- The signal is not dependable. The transfer memory shows that the bound was off in several runs of the chosen option. Lower thresholds kept it on in two of three runs, but carried no more bytes.
- A link that carries only cached downloads shows neither loss nor [delay](bugs/link-queues-without-loss.md) between nodes. Its responses are bounded only by the connections and the spool.
- Slow clients count for up to 2 s each while the link is congested, which delays other transfers until 1.7 s after the loss ends.
