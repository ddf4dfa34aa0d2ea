# Fifteen contradictions in the manual

**Found by** a comparison of all promises in the manual.

**Cause.** Most were summaries that omitted a condition which another page stated, or sentences that a later change had outdated. They now state the condition.
No behaviour changed. [One](full-metadata-disk-stops-node.md) was a bug that has been fixed since. In one more, the system does not keep the stronger statement:

| Statement | What happens | Why it is not fixed | Test that is expected to fail |
|---|---|---|---|
| A gateway writes to other nodes before a failed one is declared down | If one of N racks is lost, a PUT waits about 2 s for that | Every partition has an owner in that rack. Only the leader can name substitutes, and the index refuses other placements (I1) | `TestWriteSucceedsDirectlyAfterTheLossOfOneOfThreeRacks` |

**Failed attempt.** The leader assigned substitutes after three missed heartbeats, without declaring a node down. The PUT then waited 0.6 to 0.8 s instead of 1.4 to 1.6 s.
That is only a shorter timeout, and it costs durability: a stall of one rack for 1.1 s, which had changed no owner before, got a PUT confirmed with its copies in two racks. It was discarded.

**Why some wait remains.** A rack without power or network is silent, and only a timeout tells it from a slow one. A PUT that did not wait would have to accept two racks
whenever the third is slow. Acting on refused connections would cover the killed processes of the test, but not a lost rack.
