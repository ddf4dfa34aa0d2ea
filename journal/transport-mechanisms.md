# Which mechanisms of the transport pay

Several mechanisms had been measured only together with others. Each stays only if it gains 5% by itself.

| Mechanism | Measurement | With | Without | Verdict |
|---|---|---|---|---|
| Sealed blobs are written outside TLS | Server CPU for a PUT of 2 MB, at 700 a second on 16 cores and tmpfs | 19.5; 18.7; 19.5 ms | 21.8; 20.8; 21.1 ms | Kept |
| | The median latency of those PUTs | 23; 22; 21 ms | 58; 36; 40 ms | |
| A gateway connects to all data nodes in advance | GET p99 in the first 3 s of a new gateway on one core, at 3,000 requests a second with 150 data nodes | 27; 30; 31; 17 ms | 198; 219; 313; 164 ms | Kept |

The low-water mark of the socket ([read-path.md](read-path.md)) and the pool of handler goroutines ([cpu-behind-the-gateway.md](cpu-behind-the-gateway.md))
were within the noise of their own measurements, and b5c00bc deleted them. The mark was [restored later](low-water-mark.md).

That commit also replaced five ways to respond by one. The reading goroutine now corks the send queue while it has buffered requests, and then writes what has
collected. A handler no longer has to know whether it answers at once.
