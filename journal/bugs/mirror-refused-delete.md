# The delete of a key that a proxy refuses failed for ever

**Found by** the independent test of the clients and connectors.

**How it showed.** After `../../x.jpg` was uploaded and deleted, with nginx before the destination, the status kept a failed change and `check-erased` never passed.

**Cause.** Only three S3 error codes proved that such a key has no copy, and nginx answers 400 without one.

**Fix.** After status 400, the mirror lists the key as a prefix. The delete is done if that listing and the stored copied keys lack it.

**Test.** `TestRefusedDeleteEndsOnlyIfTheListingLacksTheKey`.
