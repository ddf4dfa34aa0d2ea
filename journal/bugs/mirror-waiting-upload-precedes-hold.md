# Waiting uploads of the mirror overwrote a restored destination

**Found by** the independent test of the fixes.

**How it showed.** Of 80 objects that were written after the restore, 44 were overwritten without `mirror accept`.

**Cause.** An attempt checked the lineage once, and could then wait for memory without a timeout.

**Fix.** The HTTP client checks before each write request that the lineage is recent and that no hold has begun since the attempt started.

**Cost.** A write may wait for one HeadBucket. A request that is already on the network is not covered.

**Test.** `TestDelayedUploadDoesNotOverwriteARestoredDestination`.
