# The first write on an idle TLS connection got a needless 503

**Found by** the independent test of the core.

**How it showed.** A client connected during a pause of the gateway, and sent a PUT 4 s after it. The PUT got 503 because of a write that had ended 1 s earlier.

**Cause.** The wait for a handshake counted as delay of the first request, however long the connection was idle in between.

**Fix.** If the socket is seen empty 1 s after the handshake, no request was waiting for it. The first request is then dated like any later one.
A longer loss of packets at that point is a delay before the gateway's host, which the gateway cannot see on any connection.

**Test.** `TestDelayedHandshakeDoesNotDateARequestAfterIdleTime`.
