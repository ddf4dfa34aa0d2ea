# A node that accepted no connection counted as a copy

**Found by** the independent test of the operator's work.

**Symptom.** Three nodes joined with a wrong `--advertise`. They received vnodes and the status was `SAFE`, while a tenth of the objects got 503.
After the retirement of the other nodes no object was readable.

**Cause.** Heartbeats, backfill and confirmations need only outgoing connections. Nothing ever called the advertised address.

**Fix.** A node asks the metadata nodes to open a new connection to that address, where its own start ID must answer. Until one succeeds, and after three
failed rounds in a row, its heartbeats say so, and the leader neither registers it nor counts them. A round without any answer changes nothing.

**Cost.** One TLS handshake for each node every 10 s, and one before it registers. Metadata nodes must reach the data nodes' ports, as the manual has always
required. A firewall that closes later is noticed within about 30 s.

**Rejected.** A check by the leader alone would take a node down in a partial partition, which the relays otherwise hide.

The first version of the cluster test passed without the fix: a process at a new address waits until its predecessor is down, and the test saw that state.

**A gap in the first fix.** The test of the fixes put a metadata node on the data node's host. It connected past the firewall, and to 127.0.0.1, so the node
joined and a retirement left no readable copy. A node now asks the members on its own host only if no other member answers. If a single member is on
another host, that one therefore decides. Containers with addresses of their own count as separate hosts.

**A node that only the metadata nodes reach** still counted, and no gateway could read it. The members that verify an address now also relay calls to it,
for as long as no data node can. So every node that counts is readable. A failed fetch of a repair starts the search for a relay too, which it never did.
A refused connection used up the three rounds of a read in 50 ms, before a relay was found, so the last round now waits for that search.
The cost: such a node's blobs pass through a metadata node, within its memory for relays, and the 503 for a blob whose holders have all just stopped comes up to 1 s later.

**Tests.** `TestFallbackRelayIsUsedOnlyWhileNoOtherReachesThePeer` in `internal/cluster/rpc/relay`,
`TestLocalMemberVerifiesAnAddressOnlyIfNoOtherAnswers` in `internal/cluster/metaclient`,
`TestHeartbeatsFromAnUnverifiedAddressCountForNothing` in `internal/meta/controller`,
`TestDataNodeThatAcceptsNoConnectionCountsAsDown` and `TestNodeThatOnlyMetadataNodesReachIsReadable` in `test/operations`, and `TestOnlyRepeatedFailuresRevokeAVerifiedAddress` in `internal/data/datanode`.
