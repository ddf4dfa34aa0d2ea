# An upload that its client had abandoned undid later writes behind nginx

**Found by** the second independent test of the core.

**How it showed.** Packets from nginx 1.22.1 to a gateway were dropped for 4 s. Clients gave up on uploads of 101 to 500 kB, and a client at another
address deleted or overwrote the keys. When the link returned, 1 to 28% of those uploads committed.

**Cause.** nginx does not watch a client while it waits to send a streamed body, and sometimes misses the close afterwards. The gateway saw a new
request on an open connection.

**Fix.** The configuration sends the time at which nginx began to forward the request, in `X-Photostore-Forwarded-At`. The gateway starts the delay of
invariant I6 there. No wait for bytes advances that start, so a cut within the body is covered too. The gateway assumes that the two clocks agree,
and corrects that as far as a request proves it wrong: none is forwarded after it arrives, or before its predecessor on the connection arrived.

| Option | Rejected on paper, because |
|---|---|
| `proxy_request_buffering on` | Every upload, of up to 5 GiB, would lie unencrypted on the proxy's disk |
| A short `proxy_send_timeout` | Ordinary backpressure would fail uploads |
| Start the delay at the connection's previous request, without a clock | It may be 2 s old, so sequential overwrites would get 503 |

**Cost.** Behind nginx, a slow client's sending time counts as delay. Its upload gets 503, or is backdated, if a write to the same key overtakes it.
A proxy with a slow clock can cause 503 for overwrites until it has reused a connection within 250 ms.

**What remains.** A delay before nginx reads the request's header shows only in the signature's date. A proxy's fast clock hides that much delay until one
of its writes has reached the gateway's process on time.

**Tests.** `TestDelayIncludesTheTransitFromAProxy`, `TestProxyOffsetChangesOnlyAsFarAsARequestProves` and `TestNginxConfigurationSetsForwardedAt`.
