# A distant client could not write a busy key

**Found by** an independent test of [the probe of a silent connection](retransmitted-write.md), which had caused it.

**Symptom.** A local client wrote a key 20 times a second. With a round trip of 230 or 300 ms, 15 of 20 calls of another client failed after three attempts.

**Cause.** The probe counted towards the 250 ms for which the store may delay a write. The repeated command was thus always a delayed one, and so was that of each retry.

**Fix.** An acknowledged probe moves the deadline by the connection's shortest round trip, which the kernel reports. No call failed then at 80, 180, 230 or 300 ms.

**Cost.** Behind a proxy that hides a close, the 250 ms of a probed write grow by the round trip between the proxy and the gateway.

| Option | Outcome |
|---|---|
| Move the deadline from the time at which the probe is sent | Rejected: a round trip of 250 ms still exceeds it |
| Move it from the acknowledgement, or by the probe's measured duration | Rejected: a proxy acknowledges for a client that has left, so a write that a paused gateway had held would undo later ones |

**Test.** `TestOnlyTheRoundTripOfAProbeExtendsTheDeadline`.
