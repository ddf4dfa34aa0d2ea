# A retransmitted write undid a later one behind a proxy

**Found by** an independent test of [the probe of a silent connection](retransmitted-write.md).

**Symptom.** A link dropped all packets for 4 s, in which clients gave up their DELETEs. Another host then uploaded the keys. Behind the shipped nginx and HAProxy configurations, 5 of 5 uploads were lost.

**Cause.** The client's kernel retransmits the request alone, and sends the FIN after the ACK. The proxy forwarded the request at once, and answered the probe or the confirmation itself. The write had committed before the FIN arrived.

**Fix.** Both configurations report how long the client's connection can have been idle, and its round trip. The gateway counts that time as silence, under the existing rule.
After a conflict it waits for 60 ms and two round trips, which covers the proxy's delayed ACK and the FIN's way. The proxy passes the close on, and the write is dropped.
With a round trip of 80 ms, 0 of 5 uploads were then lost behind each proxy. Without a delay on the link, nginx went from 5 of 5 to 0 of 5 too.

HAProxy knows the idle time (`%Ti`). nginx knows only the connection's age, so the date of a request that is on time shortens it.

**Cost.** A write whose target has changed during that time takes one more commit and that wait. Behind nginx, this includes a write whose key or multipart upload has changed since 250 ms after its date, even on a busy connection.
In three alternating runs on a busy machine, the median PUT of 8 threads on one key rose from 34, 27 and 22 ms to 82, 37 and 30 ms, without an error. That of a new key stayed at 6 to 9 ms.
For a presigned write, or one with a wrong clock, it includes every change since nginx accepted the connection.
The two round trips are added to the 250 ms of a write that is not delayed already, so that [a distant client can write a busy key](distant-writer-starves.md).

**Open** (`lost_fin_behind_proxy`). A review lost one more packet for each client, and 5 of 5 uploads with it. At a round trip of 500 ms, the wait also gave 503 to up to 15 of 151 prompt writes of one key.
If the FIN is lost again, the proxy receives [the same packets as from a client that waits](../attempt-rule.md#requests-that-look-the-same). Neither proxy sends its client a byte before the response's header is complete, so nothing can provoke a reset.

| Option | Outcome |
|---|---|
| Refuse a conflicting write that is late by its date, and close its connection, instead of the wait | Built in 7c7a4458, and removed. It lost 0 of 5 uploads with the lost FIN, and five real clients with a slow clock passed by their retries. But 3 of 10 overwrites with presigned URLs on a kept connection got 503 behind nginx without any fault, and a browser does not repeat them. It also admitted a write that is retransmitted within 1.25 s of its date, which the wait drops |
| That refusal only for writes that are signed in their header, and the wait for all others | Left to try |
| Wait before every write | Rejected on paper: an upload of a new key can undo nothing |
| Wait only for one round trip | Rejected on paper: the proxy's kernel delays its ACK by 40 ms, even in a local network |
| Replace HAProxy's pause marker by this wait | Not built: before format 6, a paused proxy's write would pass a later change of its own batch |

**Tests.** The scenario `retransmitted_delete_behind_proxy`, `TestProxyReportsTheSilenceOfItsClient`, `TestProxiedWriteAfterASilenceWaitsForTheClose`, `TestWaitForTheCloseMovesNoDeadlineThatHasPassed` and `TestOnlyADateThatIsOnTimeShortensTheSilence`.
