# Fifteen contradictions in the manual

**Found by** a comparison of all promises in the manual.

**Cause.** Most were summaries that omitted a condition which another page stated, or sentences that a later change had outdated. They now state the condition.
No behaviour changed. [One](bug-full-metadata-disk-stops-node.md) was a bug that has been fixed since. In one more, the system does not keep the stronger statement:

| Statement | What happens | Why it is not fixed | Test that is expected to fail |
|---|---|---|---|
| A gateway writes to other nodes before a failed one is declared down | If one of N racks is lost, a PUT waits about 2 s for that | Every partition has an owner in that rack. Only the leader can name substitutes, and the index refuses other placements (I1) | `TestKnownBugWriteWaitsUntilALostThirdRackIsDeclaredDown` |
