# An upload that its client had abandoned undid later writes behind nginx

**Found by** the second independent test of the core, and for a pause by the independent test of the first fix.

**How it showed.** Packets from nginx 1.22.1 to a gateway were dropped for 4 s. Clients gave up on uploads of 101 to 500 kB, and a client at another
address deleted or overwrote the keys. When the link returned, 1 to 28% of those uploads committed. After a pause of nginx, small uploads did too.

**Cause.** nginx ignores a close that it learns of while it still streams a body, and gets no second event. On an idle connection to a gateway it also
sends a request before it checks its client. The gateway saw a new request on an open connection.

**Fix.** The configuration opens a new connection for each write. A failed link fails that connect, and nginx checks the client of a streamed upload while it connects.
`proxy_send_timeout` drops an upload that stalls for 15 s.

**Failed attempt.** nginx sent the time at which it forwarded a request, and the gateway started the delay of invariant I6 there. That covered a stall
within the body, but no pause. It was removed: a skew of 5 s refused sequential writes, slow clients got 503 without a fault, a restore ordered
uploads by their starts, and a proxy's clock could backdate an acknowledged write.

| Option | Rejected on paper, because |
|---|---|
| That time, only to refuse | The gateway cannot tell a stalled link from a slow client, so slow clients would still get 503 |
| `proxy_request_buffering on` | Every upload, of up to 5 GiB, would lie unencrypted on the proxy's disk |
| A `proxy_send_timeout` of 250 ms | Ordinary backpressure would fail uploads |

**Cost.** One TCP handshake between nginx and a gateway for each write. An upload that its gateway does not read for 15 s gets 504.

**What remains.** A pause of nginx, or a shorter stall of its link, that begins within a streamed body still hides the close:
`TestKnownBugNginxDropsAnUploadAbandonedDuringItsPause` and `TestKnownBugNginxDropsAnUploadAbandonedDuringALinkStall`.
After a pause that preceded the requests, 4 of 12 abandoned uploads below 100,000 bytes still committed over HTTPS, and none of 48 larger ones.
Probably nginx handles the close only after it has sent them.

**Test.** `TestNginxSendsEachWriteOnANewConnection`.
