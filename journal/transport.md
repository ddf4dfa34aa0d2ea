# Transport

## Problem

Every GET that misses the gateway's cache is one call, and every PUT is N. A small gRPC call or HTTP/1.1 request
had been measured at 60 to 90 µs of CPU without TLS, which at 60,000 reads/s is five cores. A fleet has 30,000
pairs of gateways and data nodes, so a connection for each concurrent request is too many. A write must also tell
"never sent" from "outcome unknown", and a frozen peer must not block its callers.

## Options

| Option | Outcome |
|---|---|
| gRPC for small calls and HTTP/1.1 for bytes | Not built. Two stacks, at the cost above |
| A TLS handshake followed by our own record layer, to encrypt in place | Not built. It would save one copy in each direction, about 7% of a large call, and we would own cryptographic code |
| One framed, multiplexed protocol over `crypto/tls` (chosen) | 12 µs for a read of 4 KiB and 3.0 ms for 2 MiB on one core: both ends, TLS, the page cache and the CRC |

Both profiles on one core are 38% system calls and 24% (small) or 32% (large) AES-GCM. Memory copies are 7% of the large call.

## What each part gains

`go test -bench GetBlob -cpu 4 ./internal/data/datanode`, 8 callers, both ends in one process. The variants ran alternately,
in two series of three. The machine (32 cores, AMD EPYC) was shared and had a load average near 100, so only
consistent differences mean anything. Each cell is the median and the range of six runs.

| Read of 4 KiB | Elapsed per call, µs | CPU per call, µs |
|---|--:|--:|
| Chosen | 25 (19 to 26) | 26 (18 to 35) |
| Without the writer's yield before it takes a batch | 35 (26 to 38) | 41 (28 to 55) |
| Every read handed to a worker goroutine | 27 (21 to 33) | 26 (20 to 59) |

| Read of 2 MiB | CPU per call, ms |
|---|--:|
| Writes of 256 KiB, reads through a read-ahead buffer of 256 KiB (first version) | 4.4 (4.0 to 4.9) |
| Without the read-ahead buffer (chosen) | 4.4 (3.7 to 4.6) |
| First version with one write for each TLS record, as `crypto/tls` does | 4.9 (4.1 to 5.3) |

The read-ahead buffer was a wrong guess: it gained nothing measurable, presumably because its extra copy costs what the
saved system calls gain. Commit 69777e2 removes it.

Serving cached reads on the connection's goroutine was faster in five of six pairs, by about a tenth, and its gain
in CPU is within the noise. It must not make a connection wait for a cold disk, so it applies only after 256 reads
in a row have each taken under 200 µs. [A later entry](read-path.md) replaces that rule by a read that cannot block.

One caller alone pays 55 to 65 µs a call in the best runs, since nothing shares its wakeups and system calls.
The gain over HTTP comes from concurrency on a connection, so it shrinks as the same load spreads over more nodes.

## Dead connections

TCP keepalives and `TCP_USER_TIMEOUT` do not notice a frozen process, whose kernel still acknowledges, and the
latter exists only on Linux. The client therefore counts seconds in which a peer owes an answer and sends nothing.
A ping with a reply would queue behind a large upload on a slow link. So the server sends a keepalive whenever it has
received bytes and sent none, even in the middle of a frame. Both count ticks and read no clock, so a process that
wakes from a pause does not close its healthy connections.

Payloads are reference-counted, because a gateway gives up on a slow replica while its frame is still queued.
A cancelled call withdraws its frame if no byte has left, and only then is it reported as never sent.
