# Gateway optimizations that did not pay

## Problem

Release 0.2.0 kept several optimizations whose gain had been measured only together with others, or not beyond the noise. A mechanism
should stay only if it gains 5% by itself on a figure that users see.

## Method

Four binaries were built from 156c6ea: one unchanged, and three with mechanisms removed. They ran in turn, four times, on a machine with 32
cores that ran nothing else. The servers had 16 cores and their directories in memory. The first table is
`scripts/bench-main-job.sh --concurrency 1024 --duration 7s`, in thousands of requests a second.

| Binary | Runs | Median | Verdict |
|---|---|--:|---|
| Unchanged | 100.8; 115.1; 109.0; 123.9 | 112.0 | |
| Without our own HTTP parser | 99.6; 108.5; 115.8; 115.9 | 112.1 | Deleted in 3d2e192, and then [restored](small-gains-add-up.md) |
| Without the pool of request states | 102.9; 114.2; 117.7; 119.8 | 116.0 | Deleted in 3d2e192, and then [restored](small-gains-add-up.md) |
| With `GOGC=100` instead of 400 | 110.2; 112.9; 122.2; 125.6 | 117.5 | Deleted in 3d2e192, and then [restored](small-gains-add-up.md) |

The runs drifted upward by a fifth, the order within a round was fixed, and each run drew its own seed. So the table shows that no mechanism
gains beyond the noise, but could hide a gain of a few percent.

The three deletions together were compared on a slower machine, with 4 cores for the servers, 512 clients and one seed. Four alternating runs gave
9.9, 11.2, 13.1 and 13.7 thousand requests a second before them, and 11.8, 11.9, 11.6 and 13.1 after. The p99 below saturation was not compared.

| PUTs of 2 MB a second, one client | Runs | Median | Verdict |
|---|---|--:|---|
| With MD5 on its own goroutine | 90; 90; 100; 96 | 93 | Kept: it won every round, by 11% in the median |
| Without | 83; 85; 82; 93 | 84 | |

We had expected the median latency to show that gain, but it moved by only 2%. The difference is in the slowest requests, which took
72 to 81 ms without the goroutine and 34 to 38 ms with it. Their cause was not found.

Two mechanisms were deleted in 679fde0 on their earlier figures: the [parking of idle connections](gateway-roofline.md), which shortened
garbage collection but not the p99, and the [joining of HTTPS records](read-path.md), whose gain was within the noise.
