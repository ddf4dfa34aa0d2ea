# A client's own X-Forwarded-For admitted its late write

**Found by** an independent test of the clients.

**Symptom.** Without `--trusted-proxy`, a client signed a PUT with that header and deleted the key 3 s later without it. The PUT then arrived and revived the object.

**Cause.** The gateway [takes the forwarded address from any peer](../attempt-rule.md#whose-forwarded-address-counts), so the two requests counted as those of two clients.

**Fix.** Without a list, a request is recorded and checked under both the forwarded address and that of its connection. Two proxies still yield one client, and so do two headers of one peer.
The shipped configurations replace the header, and their own headers exempt them. A client that imitates those too gives up the protection of its own writes, which only a list prevents.

**Cost.** Behind another unlisted proxy, or the HAProxy configuration of an earlier release, each signed change writes twice as many rows of the attempt rule.
Hosts that share an access key there count as one client, so one whose clock is slow gets 503 for that long after another has changed the key. `--trusted-proxy` removes both costs.

**Rejected.** Without the exemption, every deployment of the shipped configurations without a list would have those costs.

**Test.** `TestRequestThatWasDelayedOnItsWayUndoesNoLaterOneOfItsClient`.
