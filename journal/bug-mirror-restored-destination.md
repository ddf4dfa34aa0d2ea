# The mirror ignored a restore of its destination

**Found by** the second independent test of clients and connectors.

**How it showed.** A deleted photo stayed public at the restored second site, and the status showed no lag.

**Cause.** The check of the destination looked only for missing objects.

**Fix.** HeadBucket returns the lineage, and the mirror compares every key when that changes. A restore can also revive the key that a fail-over has revoked, so a mirror that was stopped or refused holds its changes.

**Cost.** One HeadBucket a minute, and a download of the bucket after a restore. The restore of another store is not detected.

**Test.** `TestRestoredDestinationIsComparedAgain`.
