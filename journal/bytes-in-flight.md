# Bytes in flight on a gateway's link

This bound is superseded by [proportional-shedding.md](proportional-shedding.md) and [congested-link.md](congested-link.md).

## Problem

When a gateway's link was the limit, an overload cost half of its throughput or more. The transfers shared the link until they timed out, and lost
packets closed connections to healthy data nodes. A gateway cannot tell the bytes that wait for a disk from those on the link, and
500 photos a second at a latency of 100 ms need 100 MB in flight. So no constant suits both a slow link and slow disks.

## Options

One gateway on a virtual machine with four cores, whose link is capped at 600 Mbit/s (75 MB/s) each way and has packets of 60,000 bytes. The data nodes
are on tmpfs on another machine. The load is 60 GETs to 8 PUTs, a tenth of 2 MB and the rest of 14 KB, so the link carries about 285 requests a second.
The clients make three attempts and keep their backlog. The figures are the outgoing MB/s of the requests that succeeded, with three copies for a PUT.

| Limit | 350 requests/s | 1,400 requests/s |
|---|--:|--:|
| Release 0.2.0: a weighted count of requests | 48; 42 | 26; 12 |
| 128 MiB (9209ce0) | 57; 52; 58 | 37; 43; 35 |
| 16 MiB, with 64 MiB of transfer memory | 71 | 63 |
| The most that the link has ever carried in 0.4 s, from 16 to 128 MiB (chosen) | 66; 65 | 65; 60 |

The chosen limit settled at 35 to 38 MB. It grows while calls take less than 0.4 s and never falls, so it cannot collapse as the
[adaptive limit](admission-control.md) did. The wrong guess was that 128 MiB would only add latency.

An upload passes the limit before its body is read, and is not refused afterwards. A download is refused only before its first blob. A read no longer times out
after 4 s while its node completes other calls, and a peer from which bytes arrive keeps its direct route. These were not measured alone.

## What remains

- At five times the capacity, the goodput is 80 to 87% of the link, and thumbnails take 2 s because they share the link's queue.
- The uploads that were admitted during the overload drain slowly. At 70% of the capacity, 160 and 336 requests were still pending 25 s after it. With
  64 MiB of transfer memory, the latency was normal after 15 s. Bodies that are arriving and responses that are leaving do not count toward the limit.
- A link that becomes slower keeps its former limit until the gateway restarts.
