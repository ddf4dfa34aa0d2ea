# nginx sent an applied write to a second gateway

**Found by** the independent test with real clients.

**How it showed.** A gateway was killed between its commit of a DELETE and the response. nginx repeated the DELETE, which destroyed an object
that another client had created meanwhile. A small PUT likewise revived a deleted object. Every request got a success status.

**Cause.** `proxy_next_upstream error` covers both a refused connection and a lost response, and nginx takes PUT and DELETE for idempotent.
It exempts only a body that it is streaming.

**Fix.** Writes of less than 100,000 bytes go to a location without `proxy_next_upstream`. Its `error_page` repeats the attempt only if
`$upstream_bytes_sent` is zero. Larger bodies exceed nginx's buffers, so they are always streamed.

Three options were rejected on paper. `proxy_next_upstream off` alone fails a write in each rolling restart. `error_page` cannot restart a
streamed body. With `max_fails=0` the repeated attempt would choose the stopped gateway again, so these writes have their own upstream.

The first version also kept a body of unknown length, on nginx's disk and without a limit, which an independent review found. Such a body is now streamed in
one attempt, and a kept one has at most 128 KiB (`TestNginxStoresNoChunkedBody`).

**Cost.** An upload of unknown length can get 502 during a rolling restart. The configuration lists the gateways twice. A write whose gateway dies gets 502, and small writes avoid that gateway for a second.

**Tests.** `TestNginxSendsNoWriteTwice` and `TestNginxSkipsAStoppedGatewayAndLogsNoQuery`.

Parts of this fix are superseded: see [writes through nginx on reused connections](../nginx-keepalive.md).
