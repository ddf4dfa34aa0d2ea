# Which HTTP server

**Problem.** [An earlier comparison](cpu-per-request.md) of `httpserver` with `net/http` was disturbed, and left fasthttp out. A server of our own
has to be maintained, so it must be measurably better than both.

**Method.** A 32-core AMD EPYC guest that ran nothing else, servers on 16 cores, the default workload in a closed loop of 768 clients, a new
cluster for each run, 3 s measured, three alternating rounds. The commit "Add net/http and fasthttp as candidate servers" has all three behind an
environment variable. The two libraries ran without timeouts and without the handling of slow uploads.

| Server | Requests/s | Gateway CPU for each request, µs | GET p99, ms |
|---|---|---|---|
| `httpserver` (kept) | 93,900; 89,800; 102,700 | 90; 96; 84 | 25; 25; 23 |
| fasthttp 1.68 | 77,200; 81,600; 81,200 | 114; 113; 112 | 36; 29; 31 |
| `net/http` | 68,900; 71,900; 73,000 | 132; 130; 126 | 51; 44; 43 |

The figure for fasthttp includes converting its request to an `http.Request`, which the S3 handler takes. A handler rewritten for fasthttp's types
would be closer to `httpserver`. That was not built: it would tie every S3 operation to one library, whose request bodies are buffered by default.

## A parser of our own

This parser was [deleted](gateway-deletions.md) after release 0.2.0, and then [restored](small-gains-add-up.md).

The earlier entry kept `http.ReadRequest`, because a mistake in framing lets one request hide another. It took 7.2% of a gateway's CPU and made
about 40% of its allocations. `parser` keeps the argument and removes the cost: it accepts only a subset that has one reading, refuses nothing,
and passes everything else to `net/http`. Reading a request now takes 3.2%. A fuzz test compares the two parsers' requests, bodies and leftover
bytes, and found no difference in 540,000 inputs.

## Other requests

One run each, same machine, before the heap had huge pages.

| Load | Result |
|---|---|
| The main job over HTTPS, and over HTTP on the same cluster | 88,200/s with 101 µs in the gateways, and 95,300/s with 90 µs |
| PUT and DELETE in equal parts, 768 clients | 44,900/s, DELETE p99 26 ms |
| Listings of 1,000 keys, 64 clients | 3,000 pages/s, p99 51 ms. A page costs 1.6 ms in a gateway and 1.8 ms in a metadata node |

An older commit gave 2,380 pages/s with 2.7 ms in a gateway, against 2,860 with 1.7 ms on the same guest.
Its profile showed 20% of a gateway in escaping text rune by rune, and about as much in garbage collection. Plain text is now
copied in one piece into a pooled buffer. Decoding the page's CBOR was another 23%, and remains.

## Further cases and limits

- A certificate chain that is shorter than the current one and lacks a root may be half written, so the gateway logs that and loads it only at a restart, or 30 minutes before the current one expires.
