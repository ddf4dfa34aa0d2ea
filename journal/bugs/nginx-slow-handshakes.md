# Slow TLS handshakes made nginx answer 502

**Found by** the independent test of recent fixes.

**How it showed.** With TLS to the gateways and 400 writers on a busy machine, 15,274 small writes got 502 and 1,084 succeeded.

**Cause.** A write with its two handshakes took 6 to 7 ms of nginx's CPU time there, which saturated its single process. `proxy_connect_timeout` includes
the handshake, so 158 handshakes exceeded its 500 ms. Each excluded a gateway for 1 s, and while both were excluded every small write failed at once.

**Fix.** When no gateway is left, a small write gets one more attempt with a timeout of 10 s. The same load then got 1,581 successes and no error.
Large writes now skip a gateway that has just failed, unless all have. That shortened [a stop behind a saturated nginx](draining-gateway-skips-confirmation.md)
from up to 25 s to the time of its slowest upload.

**Cost.** If no gateway answers a connect, the 502 takes 10 s longer. The rate of writes is unchanged, because each still needs two connections (`TestKnownBugNginxOpensTwoConnectionsForEachWrite`).

**Test.** `TestNginxSendsASmallWriteAfterSlowTLSHandshakes`.

Parts of this fix are superseded: see [writes through nginx on reused connections](../nginx-keepalive.md).
