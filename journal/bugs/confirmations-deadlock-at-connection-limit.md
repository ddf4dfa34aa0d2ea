# Writes behind nginx deadlocked at the connection limit

**Found by** the independent test of recent fixes.

**How it showed.** With 1,000 writers and `--max-connections=256` on two gateways, 1,223 writes succeeded in 10 s, and 16,226 got 502.

**Cause.** Uploads that waited for [a confirmation](nginx-hides-close.md) filled the socket table. The confirmations waited in the listener's
backlog behind new uploads, which took every entry that became free.

**Fix.** While an upload waits, the gateway accepts up to 256 connections beyond the limit. It serves confirmations and health checks on them, and answers
other requests with 503 SlowDown. In two runs of the same load, over 16,000 writes succeeded, none got 502, and the slowest took about 1 s.

**Other cause of a slow write.** On a busy machine the slowest took 10 s, with the default limit too. The requests waited for the single nginx process to accept them:
by its own log, it answered each within 0.5 s.

**Cost.** Up to 12 MiB and 256 descriptors. Requests beyond the limit get 503, where without confirmations they waited in the backlog.

**Test.** `TestConfirmationPassesAFullSocketTable`.

Parts of this fix are superseded: see [writes through nginx on reused connections](../nginx-keepalive.md).
