# An upload that its client had abandoned undid later writes behind nginx

**Found by** the second independent test of the core, and for a pause by the independent test of the first fix.

**How it showed.** Packets from nginx 1.22.1 to a gateway were dropped for 4 s. Clients gave up on uploads of 101 to 500 kB, and a client at another
address deleted or overwrote the keys. When the link returned, 1 to 28% of those uploads committed. After a pause of nginx, small uploads did too.

**Cause.** nginx ignores a close that it learns of while it still streams a body, and gets no second event. On an idle connection to a gateway it also
sends a request before it checks its client. The gateway saw a new request on an open connection.

**First fix.** The configuration opens a new connection for each write. A failed link fails that connect, and nginx checks the client of a streamed upload while it connects.
`proxy_send_timeout` drops an upload that stalls for 15 s. A pause or a shorter stall within a streamed body still hid the close.

**Failed attempt.** nginx sent the time at which it forwarded a request, and the gateway started the delay of invariant I6 there. That covered a stall
within the body, but no pause. It was removed: a skew of 5 s refused sequential writes, slow clients got 503 without a fault, a restore ordered
uploads by their starts, and a proxy's clock could backdate an acknowledged write.

| Option | Rejected on paper, because |
|---|---|
| That time, only to refuse | The gateway cannot tell a stalled link from a slow client, so slow clients would still get 503 |
| `proxy_request_buffering on` | Every upload, of up to 5 GiB, would lie unencrypted on the proxy's disk |
| A `proxy_send_timeout` of 250 ms | Ordinary backpressure would fail uploads |
| Count every wait for a streamed body as delay | A slow client would get 503 after any concurrent write of its key |

**Fix.** nginx's source shows one way to make it look at that close again: it checks its client when it starts an upstream request.
The configuration marks each write with a header. At the end of the body the gateway answers with `X-Accel-Redirect` and a random token, and nginx
returns the token on a second connection unless its client has left. Only then does the body end for the S3 handler. The second connection
gets the response, and its close drops the write. No clock takes part. An older gateway ignores the header, and an older configuration does not send it.

On real processes, 336 uploads of 0 to 300,000 bytes were abandoned during pauses of nginx, over HTTP and HTTPS, and their keys were deleted.
Without the confirmation 38 returned. With it none did, in four runs. Three of those had Ethernet's segment size, reused connections and TLS alerts.

**Wrong guess.** The first version confirmed only streamed uploads, although an earlier test had seen 4 of 12 smaller ones commit over HTTPS.
When nginx ran for 1 ms between pauses of 150 ms, 30 of 60 such uploads of 3,000 to 99,000 bytes returned: on a reused TLS connection nginx sent them first, and closed the gateway's
connection afterwards. With a confirmation for every body, none returned in two runs. Neither did a PUT without a body, which [then got no confirmation](nginx-write-without-body.md),
with headers of 600 to 30,000 bytes.

**Cost.** Two TCP handshakes between nginx and a gateway for each write. An abandoned upload keeps its last blob
in the gateway's memory or spool for 10 s. An upload that its gateway does not read for 15 s gets 504. Each server of an upstream must be a single gateway.

**What remains.** A close that has not yet reached nginx's host is unknown to any proxy.

**Tests.** `TestNginxDropsAnUploadAbandonedDuringItsPause`, `TestNginxDropsAnUploadAbandonedDuringALinkStall` and
`TestNginxDropsASmallHTTPSUploadAbandonedDuringItsPause` fail without the confirmation. The first two keep the faults
of the former known-bug tests, but a real gateway has replaced the listener that only watched the connection, and the key must not exist.
`TestNginxCommitsASlowUploadAfterAConcurrentWrite`, `TestNginxSendsEachWriteOnANewConnection`, `TestNginxFailsAnUploadAfterItsSendTimeout`
and `internal/gateway/confirmation_test.go` cover the rest.

Parts of this fix are superseded: see [writes through nginx on reused connections](../nginx-keepalive.md).
