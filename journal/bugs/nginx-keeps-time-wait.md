# Writes left nginx's ports in TIME_WAIT

**Found by** the independent test of recent fixes.

**How it showed.** With TLS to the gateways every write left a port in TIME_WAIT at nginx, and without TLS 2 to 11% did. By arithmetic, TLS then allows
470 writes a second for each gateway.

**Cause.** nginx closes as soon as it has a whole response. The gateway's FIN followed in a later segment, and with TLS it sent only an alert.

**Fix.** The gateway corks the connections of nginx's writes and confirmations, so the FIN leaves with the last bytes. A half-close under TLS sends a FIN too.
14,095 writes without TLS and 3,187 with it then left no port in TIME_WAIT at nginx.

**What remains.** With TLS, each write with a body takes two handshakes. On a busy machine one nginx process passed 80 to 200 writes a second, and
1,500 with the reused connections of release 0.3.0. In one of three such overloads, 29 writes [got 502](nginx-slow-handshakes.md). The rate is a cost of [the confirmation](nginx-hides-close.md).

**Test.** `TestResponsesToNginxWritesWaitForTheFIN`.

Parts of this fix are superseded: see [writes through nginx on reused connections](../nginx-keepalive.md).
