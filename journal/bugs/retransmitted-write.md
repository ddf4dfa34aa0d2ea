# A retransmitted write of a closed socket undid a later one

**Found by** an independent test of the clients, over a link that dropped all packets for 4 s.

**Symptom.** Without any proxy, an abandoned DELETE destroyed another host's later upload, and an abandoned PUT revived a deleted key.

**Cause.** The gateway took a missing FIN as proof that the client waits. After an outage the kernel's congestion window is one segment, so it
retransmits the request alone, and sends the FIN only after the ACK.

**Fix.** A request can be as old as the gateway's last bytes on its connection. If it follows them by over 250 ms, its command carries the log index of
that time. After a conflict, the gateway sends the `H` of the status line. An open socket acknowledges it, and the command is sent as any other.
A closed one answers with a reset. A write that nginx confirms is not probed, because that confirmation is a round trip to nginx already.

**Cost.** A write on an idle connection adds one entry to its batch, and may add one point read to the index. If its target changed while the connection was idle,
it takes one more commit, one round trip and the peer's delayed ACK, which is 40 ms on Linux. All but [the round trip](distant-writer-starves.md) counts towards the 250 ms after which a concurrent change of the key refuses it.
A client must read the status line to its end, and not with a single `recv`.

A proxy answers the probe for its client, which needed [a further fix](retransmitted-write-behind-a-proxy.md).
A change in the write's own batch needed [a further fix](late-write-in-one-batch.md).

| Option | Outcome |
|---|---|
| Wait one round trip for the FIN | Rejected: it can be lost too |
| Probe the writes that nginx confirms too | Built: 5 of 5 were still lost, because nginx's kernel acknowledges the probe |
| Refuse a write whose key changed after its signature's date | Rejected: a client with a slow clock could not write a key that another had just changed |
| Probe every write after a silence | Rejected: 40 ms for most writes of a connection pool |
| An unsolicited `100 Continue`, or urgent data | Rejected: some clients fail on the first, and a middlebox that clears the flag puts the second into the stream |
| The kernel's `Last_data_sent` as the start of the silence | Rejected: it moves with each retransmission of the previous response |

**Tests.** `TestWriteAfterASilenceUndoesAChangeOnlyIfItsSocketAnswers`, `TestProbeFindsAClosedSocketWhoseFINWasLost` and `TestOnlyAChangeDuringTheSilenceCausesAProbe`.
