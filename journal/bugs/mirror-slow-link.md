# On a slow link, the mirror's uploads all timed out together

**Found by** the independent test of the clients and connectors.

**How it showed.** After 120 MB over a link of 1 MB/s, the destination had none of 600 objects of 100 kB.

**Cause.** Hundreds of uploads shared the link, each with a fixed timeout, and timeouts did not reduce their number.

**Fix.** A timeout limits the transfers to a quarter of those in flight, and at least 8. Each quick success raises the limit by one.

**Cost.** The first uploads still time out once or twice. After an outage, the full concurrency returns in about eight round trips.

**Rejected.** A timeout without progress sees nothing of a small body, which fits into the socket's buffer.

**Test.** `TestFirstCopyConvergesOverASlowLink`.
