# A version that a marker's removal promoted passed the date conditions of a removed one

**Found by** the independent test of recent fixes.

**How it showed.** PUT, DELETE, and a PUT through a gateway that was 3 s fast. After that version and then the marker were removed by ID, its date got 304 and 206 for the first version.

**Cause.** A removed date reached the next version only through `PromotedAt`, which a delete marker does not get.

**Fix.** A promoted version gets the key's [`HiddenDate`](deleted-date-is-forgotten.md), as a new one does.

**Test.** `TestRemovalOfAMarkerRecordsTheLaterDateOfARemovedVersion`.
