# The restore of an unfinished adoption revived a deleted bucket

**Found by** the independent test of recent fixes.

**How it showed.** After `restore --open`, a client deleted a key and its bucket. `finish-restore` returned both.

**Cause.** An adopted index begins without buckets, so a missing one is no sign of a delete. The copy back applied that rule also to the uploads that the later restore had lost.

**Fix.** Those uploads are `absent` if a client may have deleted their key.

**Test.** `TestRestoreOfAnUnfinishedAdoptionKeepsTheDeleteOfABucket` in `test/salvage`.
