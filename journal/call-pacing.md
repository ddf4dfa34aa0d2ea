# Pacing the calls of a busy gateway

The entry [CPU behind the gateway's HTTP server](cpu-behind-the-gateway.md) states the problem and the method.
[A later entry](pacing-alone.md) measures pacing by itself.

## Pacing by the scheduling delay

Most of the rest is paid for each message: a system call at each end, and the wake-up of an idle process. [Fixed intervals](cpu-per-request.md)
had been rejected twice. They add latency to an idle cluster, and a closed loop of few clients turns that latency into a lower rate, which hides the gain.

The gateway already measures how long a readable socket waits for its goroutine. Its batch interval is now four times that delay, from 1 to 3 ms.
It is zero below that, and while the gateway uses under a quarter of its cores. The interval separates rounds of lookups, and the writes of small
blob calls to one node. Commits are four intervals apart. A full batch never waits.

| Closed loop of 2,000 clients | Requests/s in each window, thousands | Rounds/s | Commits/s | Gateways, µs | Members, µs | Data nodes, µs |
|---|---|--:|--:|--:|--:|--:|
| No pacing | 114; 121; 129; 119 | 1,291 | 431 | 74.9 | 22.9 | 20.6 |
| Only rounds and commits | 131; 135; 130; 119 | 768 | 224 | 73.6 | 20.5 | 20.0 |
| Only blob calls | 134; 142; 136; 126 | 1,273 | 423 | 71.4 | 21.3 | 16.6 |
| **Both (chosen)** | 129; 136; 139; 141 | 775 | 236 | 71.7 | 18.5 | 16.8 |
| Both, commits at most 4 ms apart | 128; 132; 140; 142 | 809 | 416 | 70.6 | 20.9 | 17.0 |
| Both, an interval of up to 6 ms | 144; 141; 131; 148 | 809 | 255 | 70.0 | 16.7 | 16.6 |
| Both, and 10 ms between a busy data node's fsyncs | 136; 144; 148; 143 | 878 | 265 | 68.0 | 19.1 | 14.6 |

An interval of 6 ms was rarely reached, as the rate of rounds shows, and comes too near the hedge delay of 10 ms. The longer fsync interval saves 2 µs.
It was rejected because a data node would apply it by its rate of writes, also with idle cores.

In an open loop of 70,000 requests/s the cores suffice, and pacing stays off: 2,812 rounds a second against 2,790, and a mean latency in the gateway of
3.0 ms against 3.3. Forcing it on there saves 33 of 190 µs, for a mean latency of 4.4 ms.

On a shared machine, closed loops of 64 clients, and of 64 and 256 clients that only PUT, had the same rates with and without pacing, within 5%. With 256 clients
of the main job the windows were too noisy to tell. `test/roundtrips` gave 3.28 round trips for a GET and 4.48 for a PUT, in one run at a load of 15.
Pacing was later [measured alone](pacing-alone.md).
