# The mirror ignored a restore of its destination

**Found by** the second independent test of clients and connectors.

**How it showed.** A deleted photo stayed public at the restored second site, and the status showed no lag.

**Cause.** The check of the destination looked only for missing objects.

**Fix.** HeadBucket returns the lineage, and the mirror compares every key when that changes. A restore can also revive the key that a fail-over has revoked, so the mirror holds its changes until `mirror accept`.

**The first version lost data,** as the independent test of the fixes showed. It held only after a stop or a 403, but a mirror that was cut off during the fail-over sees neither,
and it deleted every newer upload. It also read the lineage only once a minute, so a queued change overtook the hold. Each attempt now needs a check from the last second.

**Cost.** Up to one HeadBucket a second, and a download of the bucket and an operator's acceptance after a restore. The restore of another store is not detected.

**Test.** `TestRestoredDestinationIsComparedAgain`.
