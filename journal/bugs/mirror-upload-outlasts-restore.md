# A copy that outlasted a restore of the source was not listed

**Found by** the independent test of the clients and connectors, from the code.

**How it showed.** With mock stores, the source was restored during a hold and an upload. `held.jsonl` lacked the key, which the scan after `mirror accept`
would delete.

**Cause.** The scan listed the destination before the upload arrived.

**Fix.** An attempt is repeated if the mirror has begun to follow another log during it.

**Rejected.** Aborting the upload does not cover a request that is on the network, and gives up what may be the last copy.

**Test.** `TestUploadThatOutlastsARestoreOfTheSourceIsListed`.
