# Writes through nginx on reused connections

## Problem

The [confirmation](bugs/nginx-hides-close.md) took two new connections for each write. With TLS to the gateways, nginx passed about 200 writes a second where HAProxy passed 5,000.
The second connection also made a stopping gateway reopen its listeners, and a full one accept connections over its limit. And each failed gateway cost
one of nginx's ten internal redirects, so writes failed with nine gateways down.

## Options

nginx keeps idle connections only within an `upstream`, and cannot be told which of its servers to use. The confirmation must reach the gateway that has the body.

| Option | Outcome |
|---|---|
| Reuse the upload's connection, and confirm on a new one | Rejected on paper. It saves half, and another request can take that connection while its upload still runs |
| Hash both requests by `$request_id` | Rejected on paper. Without `max_fails`, a third of the writes wait for a timeout while a zone is lost. With it, the two requests can part |
| One `upstream` for each gateway | Not built. It works, but operators would keep a block and a map entry for each |
| Select a gateway with a request without a body, and reach it through a consistent hash (chosen) | One more exchange, and one list of servers |

The selection may be repeated, so nginx's own `proxy_next_upstream` skips any number of gateways. A stopping gateway refuses it, which nginx had no way to learn before.
The hash places a server at the CRC-32 of its host, a zero byte, its port and four zero bytes. CRC-32 is linear, so for each length of a port there is a printable
separator and suffix with the same sum. A server that is listed by name would be missed, so the configuration compares the two addresses and fails with a message.
nginx returns the upload's connection to its pool and takes it out again in one event handler. The confirmation is therefore the next request on that connection.

**Two confirmations.** nginx posts the check of its client as an event. On a new connection that runs before the connect completes, but on a reused one it runs after the request has left.
With one confirmation, the tests of a pause and of a stalled link both revived the key. The second one is sent only by a request that has survived the check.

**The client's connection.** It was closed after every streamed upload, because nginx announces keep-alive even if a refusal precedes the end of the body.
The gateway now sends only such a response through a location that closes. That costs the refusal a second connection.

## Results

PUTs a second in three alternating runs. One proxy process, the generator and a cluster on a `tmpfs` shared three cores. All columns used the new gateway.

| Upload | Former file | Reused connections | And the client's kept | HAProxy |
|---|--:|--:|--:|--:|
| 4 KiB, no TLS | 3,740 to 4,190 | 4,250 to 5,070 | | 5,480 to 6,310 |
| 4 KiB, TLS to the gateways | 190 to 240 | 3,940 to 4,340 | | 5,150 to 6,080 |
| 300 KiB, TLS from the clients | 420 to 490 | 410 to 470 | 640 to 690 | 690 to 730 |

For 4 KiB without TLS, nginx takes 71 to 88 µs of CPU time for its four exchanges, and HAProxy 29 to 37 µs for one. That is the remaining gap.

With two worker processes, none of 384 writes that were abandoned during pauses of nginx took effect. No request failed through a rolling restart, eight reloads,
or with 1,000 clients at `--max-connections=256`. The new file also works with gateways of release 0.4.0, and the former file with new gateways.
The former file needs an open listener for each confirmation, so a slow upload that outlasts the drain delay of a new gateway fails.

## Photos over HTTPS

Photos were measured later, from 32 clients over HTTPS, with one proxy process on its own core and the cluster on a `tmpfs`. The machine had other work, which varied.
Each column lists the same five runs.

| Upload | nginx, PUTs/s | HAProxy | nginx, CPU ms a PUT | HAProxy |
|---|---|---|---|---|
| 150 KB | 1,067; 1,262; 730; 735; 1,715 | 1,375; 1,375; 662; 564; 1,675 | 0.3 | 0.2 to 0.3 |
| 2 MiB | 201; 265; 63; 120; 339 | 214; 188; 54; 49; 267 | 2.0 to 2.5 | 2.4 to 3.4 |

With the former file, nginx had taken 1.2 ms for 150 KB and 4.0 ms for 2 MiB. No gap remains for photos that these runs resolve, so the file was not changed.

## Upload rates beside HAProxy

These are PUTs a second through one proxy process, in three alternating runs of `photostore bench run --mix put:1`. The proxy, the generator and a
cluster on a `tmpfs` shared three cores of a busy machine, so only the ratios count.

| Upload | nginx | HAProxy |
|---|--:|--:|
| 4 KiB, 64 clients, no TLS | 4,250 to 5,070 | 5,480 to 6,310 |
| 4 KiB, 64 clients, TLS to the gateways | 3,940 to 4,340 | 5,150 to 6,080 |
| 300 KiB, 32 clients, TLS from the clients | 640 to 690 | 690 to 730 |

With 32 clients over HTTPS and a core of its own, either proxy takes about 0.3 ms of CPU time for an upload of 150 KB.
For 2 MiB, nginx takes 2.0 to 2.5 ms, and HAProxy 2.4 to 3.4 ms.

`go test ./test/s3api -run 'TestHAProxy|TestNginx'` runs the AWS CLI, boto3, rclone and the Go SDK through both configurations,
and restarts every gateway under load.

## Further cases and limits

- Through nginx, a DELETE or a copy with a body of 4 KiB or more gets 400, and so does a key that has U+0000 or whose `..` segments lead above the root of the URL. An upload that its gateway does not read for 15 s gets 504.
