# The speed of the lifecycle scan

The entry [Bounding the work of commands and queries](index-bounds.md) states the problem and the method.

## Lifecycle scan

`BenchmarkLifecycleScan` gives 0.65 µs a version with one rule, and 6.2 µs with 1,000, from a warm cache. A step was 2,000 versions
every 100 ms, so waiting set the rate. A step of 20,000 takes 13 ms of the leader, off the apply loop, which is 2.8 hours for two
billion versions by calculation.

Three runs of the main job at 40,000 requests/s on an idle guest, in phases of 2.5 s, beside a bucket of empty objects:

| That bucket's rule | Versions a second | GET p99, ms | PUT p99, ms |
|---|--:|--:|--:|
| None | | 6.6; 6.2; 7.4 | 13.2; 14.3; 13.2 |
| Selects nothing | 158,897; 157,978; 157,304 | 6.9; 6.3; 6.9 | 12.8; 12.8; 12.8 |
| Selects everything | 32,458; 32,035; 34,648 | 7.3; 8.2; 7.6 | 17.9; 19.7; 17.8 |

Two billion versions therefore take 3.5 hours to scan, and each tenth of them that expires adds up to 1.7 hours. With 10 million photos that were evicted from the page cache
and a cache of 128 MiB (`metabench run --expiry-days`), the scan read 176,000 a second. In a second run, while the machine was overloaded, it read 116,000.
With over 100 million objects and memory for a fifth of them it read 229,000, at a commit p99 of 36 to 50 ms at 16,000 commits/s. That run followed a cold start whose backlog spoiled the lookup latencies.

Expiries and deletes of old versions read their rows on the apply loop, one after another. From a cold disk, a step of 200 took 48 to 62 ms. With those reads in the parallel prefetch it takes 15 to 26 ms.

The check for tombstones used to count live rows too. With the larger step it would have compacted every span, so it no longer does.
