# A slow fetch of the placement map was repeated without end

**Found by.** The [checks of release 0.2.0](../checks-of-release-0.2.0.md), with the race detector and 65,536 partitions.

**How it showed.** After all processes were killed, the cluster served almost nothing for five minutes.

**Cause.** A fetch ended with its callers after 4 s. The members went on encoding the abandoned answer, so the next fetch was slower
still. The original run was not repeated, so this stays its likely cause.

**Fix.** Callers still wait for 4 s, but the fetch goes on for up to 5 minutes and fills the cache. A client has one fetch at a time, and
the transport ends calls to a dead or frozen member.

**Cost.** None measured. An admin command still fails if its map takes more than 4 s.

**Test.** `TestMapFetchContinuesAfterRequestTimeout`.
