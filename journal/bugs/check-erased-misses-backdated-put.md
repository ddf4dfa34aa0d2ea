# `check-erased` missed the blobs of a backdated PUT

**Found by** a reading of the fixes.

**How it showed.** In a test of the index, a large PUT was backdated behind a delete. Its blobs were released after the delete, and nothing told the check.

**Cause.** The index [recorded](check-erased-misses-unfinished-put.md) only an upload that was aborted or had expired.

**Fix.** It also records a backdated PUT or copy that leaves no version.

**Test.** `TestBackdatedPutThatLeavesNoVersionIsRecordedAsDiscarded`.
