# `check-erased` printed a `--versions-gone` time too early

**Found by** the second independent test of the operator's tools.

**How it showed.** One of two versioned buckets still had a hidden version, and the command printed a time for the other. With that time, the check passed immediately after the version was removed, while every disk still had its key.

**Cause.** The time was printed for each bucket, but the flag applies to all.

**Fix.** The command prints one time, after all listings, and only if no bucket has a version. A run with the flag that finds a version says that the time is too early.

**Cost.** None.

**Test.** `TestVersionsGoneTimeIsPrintedOnlyWhenNoBucketHasAVersion` in `test/deletions`.
