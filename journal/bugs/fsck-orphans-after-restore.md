# `fsck` reported orphans directly after `finish-restore`

**Found by** the second independent test of the operator's tools.

**How it showed.** It exited with 1 for blobs that were seconds old, and was clean two minutes later.

**Cause.** A restore advances the floor at once, and `fsck` expected everything below it to be gone. The nodes spread their sweep over half a generation after collection is turned on. The same held after `collection off` and `collection on`.

**Fix.** The index records when collection resumed, and the timeout for a suspect begins no earlier than one generation after that. Skipping the suspects instead would pass a check that has not run.

**Cost.** Such an `fsck` can take up to two minutes longer.

**Test.** `TestFsckWaitsForTheFirstSweepAfterARestore` in `test/salvage`.
