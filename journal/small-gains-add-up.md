# Small gains add up

This supersedes three verdicts of [gateway-deletions.md](gateway-deletions.md). [A later entry](cache-marking.md) restores the slabs.

## Problem

Several mechanisms were deleted because each gained less than 5%, or because a host setting could replace it. Small objects on 16 cores then fell from
127.3, 126.5 and 131.0 thousand requests a second (17cd21c) to 113.2, 107.2 and 115.2 (31641a9), in alternating closed loops of 1,024 clients.
At 100,000 a second, the GET p99 rose from 33 to 57 ms to 123 to 249 ms. The data nodes used a third more CPU for each request.

## Options

The longer commit interval of a very busy data node came back first (0009029), on its earlier figures. The other mechanisms were restored in steps, and
measured in turn on two noisy virtual machines with six cores for the servers. The figures are thousands of requests a second from 512 clients.

| Binary | First machine | Second machine | Verdict |
|---|---|---|---|
| 17cd21c | 31.3; 31.7; 34.5 | 33.2; 28.3; 37.7 | |
| After the deletions | 21.9; 23.0; 21.7 | 26.0; 24.0; 38.8 | |
| With huge pages and timer slack requested by the process | 25.9; 33.1; 26.1 | 25.9; 33.7; 26.5 | Restored in b4a5c38 |
| Also with the HTTP parser, the pool of request states and `GOGC=400` | 31.6; 34.4; 32.6 | 26.9; 34.3; 28.7 | Restored in 52a8c0d. It won all six pairs, by 6% in the median |
| Also with the slabs of the cache (de7ebc4) | 27.1; 30.3; 31.3 | 29.3; 29.5; 26.5 | Deleted again in dce06e6 |

Huge pages alone, by the kernel's setting, raised 14.3, 14.3 and 15.9 to 17.4, 18.1 and 19.0 on five cores. The slabs seemed to add 0, 8 and 13% in those runs,
which the table did not confirm. The three mechanisms of 52a8c0d were [separated later](small-mechanisms-alone.md). The wrong guess was that a shipped host setting replaces code:
containers and local clusters do not get it.

## Result

The repetition on 16 cores was disturbed by the host in four of its six runs. The two undisturbed runs gave 124.8 thousand for 17cd21c and 123.4 thousand with
everything restored, including the slabs. Their GET p99 at 100,000 a second was 70 and 35 ms.
