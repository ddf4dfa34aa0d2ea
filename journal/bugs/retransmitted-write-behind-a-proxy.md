# A retransmitted write undid a later one behind a proxy

**Found by** an independent test of [the probe of a silent connection](retransmitted-write.md).

**Symptom.** A link dropped all packets for 4 s, in which clients gave up their DELETEs. Another host then uploaded the keys. Behind the shipped nginx and HAProxy configurations, 5 of 5 uploads were lost.

**Cause.** The client's kernel retransmits the request alone, and sends the FIN after the ACK. The proxy forwarded the request at once, and answered the probe or the confirmation itself. The write had committed before the FIN arrived.

**Fix.** Both configurations report how long the client's connection can have been idle, and its round trip. HAProxy knows the idle time (`%Ti`), and nginx only the connection's age and how long it has held the request.
Neither proxy sends its client a byte before the response's header is complete, so nothing can prove that the client is there. A write therefore gets 503 if all of these hold:

- It is not on time by the date of its header or presigned URL. Two round trips are added to the 1.25 s. A form has no date.
- Its connection may have been idle, or its body has stalled, for more than 250 ms and two round trips.
- Its target has changed since the start of that idle time, or since the header of the stalled body.

The response closes the client's connection, so a live client's retry has no idle time. No write waits, and the FIN plays no part.
With a round trip of 80 ms and the first FIN of each client lost, 0 of 5 uploads are lost behind nginx.

**Cost.** These clients passed behind both proxies with a clock that was 30 s slow: boto3, the AWS CLI, the JavaScript SDK, rclone and mc.

- Behind nginx, a client conflicts with its own earlier write on the same connection. With that clock, boto3 repeated 7 of 20 overwrites of one key, and none behind HAProxy.
- A presigned upload of a new key passes. Of 10 overwrites of one key with old URLs on a kept connection, 3 got 503 behind nginx and none behind HAProxy. Forms are alike. A browser does not repeat them by itself.
- The completion of a multipart upload conflicts with its parts. A retry may take another old connection of its pool, so a client with a wrong clock can need as many retries as it has connections.
- An upload that stalls each time cannot replace a key that changes during each attempt. nginx buffers a body under 100,000 bytes, so there any request that it has held that long counts as stalled.
- A DeleteObjects that nginx answers with this 503 may have deleted its other keys.

**Open.** A write that is abandoned, overtaken and retransmitted within 1.25 s of its date commits (`on_time_retransmission_behind_proxy`). That needs a client timeout of about a second or less.
The earlier wait dropped it unless the FIN was lost. A refusal would hit most repeated overwrites of every prompt client behind nginx.

| Option | Outcome |
|---|---|
| Wait 60 ms and two round trips for the FIN after a conflict | Built and replaced. A review lost one more packet for each client, and 5 of 5 uploads with it. Repeated overwrites behind nginx took 68 ms instead of 10. At a round trip of 500 ms, up to 15 of 151 prompt writes of one key got 503, and now 0 of 261 do |
| Start the silence at the date of a late request | Rejected on paper: a fast clock would hide its beginning |
| Let a numbered retry pass on an old connection | Rejected on paper: it can be abandoned too |

**Tests.** `TestRetransmittedWriteBehindAProxyUndoesNoLaterOne`, `TestProxyReportsTheSilenceOfItsClient`, `TestOnlyALateRequestCanBeARetransmissionToAProxy` and `TestProbeOfAProxyDoesNotEndTheSilenceOfItsClient`.
