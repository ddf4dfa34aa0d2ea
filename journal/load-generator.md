# The load generator

## Problem

The target is 68,000 requests/s on 16 cores, and twice that under overload, with every answer verified. A generator that shares
the machine must cost much less than the servers, and must not hide a stall by waiting for it.

## Decisions

- **Own HTTP/1.1 client and signer.** An earlier measurement put a 200-byte call through `net/http` at about 90 µs of CPU for both
  ends, and an SDK adds its middleware. The generator writes head and body in one call, derives the signing key once a second, and
  parses three response headers. An SDK-based generator was not built, so the gain was not measured.
- **Immutable keys whose bytes are a function of an ID.** Each 4 KiB block is a 16-byte tag and a window into a 1 MiB random pool.
  Verifying is a comparison, with no hash and no stored digest, and generators on different hosts can share a preloaded set. The
  cost: it cannot test overwrites, and a compressor with a window above 1 MiB could shrink the data.
- **Histograms for each second, in the output.** Percentiles of several generators cannot be averaged, and a whole-run p99 hides a
  bad second.

## Measurements

Against an in-memory `net/http` server on 16 cores, with the generator on 8 other cores of a 32-core AMD EPYC guest. Compilers were
running on the same machine (load average about 12), and each row is one run. Default workload unless noted.

| Generator | Offered | Achieved | Generator CPU per request |
|---|--:|--:|--:|
| Closed loop, 256 clients | | 249,675/s | not recorded |
| Open loop, one dispatcher starts a goroutine for each request | 147,748/s | 139,204/s, p99 158 ms | not recorded |
| The same | 195,398/s | 135,094/s | not recorded |
| Open loop, a finished goroutine takes the next due request | 60,000/s | 59,892/s, p99 5 ms | 67 µs |
| The same | 150,000/s | 150,058/s, p99 55 ms | 44 µs |
| The same | 200,000/s | 181,389/s | 41 µs |
| Closed loop, 32 clients, GET of 2 MiB | | 10,026/s (21 GB/s) | 684 µs |

The first guess was that starting a goroutine is so cheap that one dispatcher suffices. It stopped near 135,000/s, about half the
closed loop's rate. The likely cause is that, with every slot taken, each request waits for the dispatcher to be scheduled; this was
not profiled. The same commit also cut the buffer of a request in flight from 256 KiB to the largest object's size, and the two
changes were not measured apart.

On that machine the search was dominated by stalls of 100 to 270 ms, which appeared at any rate from 45,000/s up, and it ended at
35,345/s. The search believes a single failed step, so it needs a quiet machine.

## Modes and output fields in full

| Mode | Flags | Behaviour |
|---|---|---|
| Search | none | Bisects the rate in 3 s steps to within 4%, and repeats once a step that fails narrowly. Then it confirms the rate for `--duration`. A rate that fails there is lowered until one passes |
| Open loop | `--rate N` | Poisson arrivals. Latency counts from the intended start, so it includes any wait for a connection |
| Closed loop | `--concurrency N` | Each client sends its next request when the last one ends |

| Field | Meaning |
|---|---|
| `slow` | The request succeeded, but took longer than its limit |
| `queued` | The request was slow only because it waited in the generator, for a connection or a core |
| `failed` | This count includes `503`, `dropped` and `wrong`. Nothing is retried without `--retries`, except on a stale keep-alive connection |
| `dropped` | The request was never sent, because all `--connections` were busy for `--queue-timeout`. That flag defaults to `--timeout`, and to 1 s in a search |
| `wrong` | The answer had wrong bytes, a wrong length or a wrong listing, or was 404 for an acknowledged object |
| Percentiles, max | They cover the latencies of the successful requests, to within 1% |
| Seconds over the limit | In these seconds, over 1% of the requests of one operation were slow or failed. A request belongs to the second of its intended start |
| Goodput | This many requests per second succeeded within their limit |
| CPU per request | This is the CPU time of the generator, and that of the processes in `--server-pids` |

`--overloads 0.9,1.2,5 --concurrency N` first measures the capacity, which is the rate that N clients reach. It then offers each listed multiple of the capacity for `--duration`,
and half of the capacity before and after. Like the AWS SDKs, the clients make three attempts, with a random backoff of up to 1 s and then 2 s.
With `--expect-continue` they wait for `100 Continue`, as boto3 does. `scripts/bench-overload.sh` runs this test for the bottlenecks `cpu`, `disks` and `link`.

| Column | Meaning |
|---|---|
| `ok/s`, `ok %`, `PUT %`, `GET MB/s`, `PUT MB/s` | The attempts that succeeded during the overload. The percentages refer to the capacity |
| `503`, `errors`, `failed` | Refused attempts, other failed attempts, and requests whose last attempt failed |
| `GET ms`, `PUT ms`, `503 ms` | The median and p99 of successful attempts, and the p99 of refusals, without any wait in the client |
| `probe` | The failed requests and the p99 in ms of a separate client that reads one cached thumbnail 50 times a second |
| `drain s` | The time from the end of the overload until its last request has ended and the clients have no backlog |
| `before`, `after` | The GET p99 and PUT p99 in ms at half of the capacity: before the overload, and from 2 to 5 s after it has drained |

## Read the output

| Field | The request |
|---|---|
| `slow` | Succeeded, but took longer than its limit |
| `queued` | Was slow only because it waited in the generator |
| `dropped` | Was never sent, because all `--connections` were busy |
| `wrong` | Got wrong bytes or a wrong listing, or 404 for an acknowledged object |
| `failed` | Got 503 or another error, or was dropped or wrong. Nothing is retried without `--retries` |

Percentiles cover the successful requests. `--series` prints each second, and `--read-back` finally checks every acknowledged PUT and DELETE.

## Several generators

Generators with the same `--seed`, `--photos`, `--sizes` and `--renditions` share the preloaded objects. Synchronize their clocks.

```sh
# On generator I of 4, counting from 0:
photostore bench --seed 7 --photos 5000000 --preload-only --shard-index I --shard-count 4
# When all have finished, with the same START in Unix seconds:
photostore bench --seed 7 --photos 5000000 --skip-preload --rate 17000 --duration 5m --start-at START --json >I.json
# On any host:
photostore bench merge 0.json 1.json 2.json 3.json
```

The [fleet test](../docs/fleet-test.md) has scripts for this, which also read everything back with `--read-back-only`.

## Further cases and limits

- Every PUT has a new key, so the generator does not test the order of concurrent writes.
