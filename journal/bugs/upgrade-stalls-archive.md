# An upgrade stalled a running archive of the older release

**Found by** the independent test of the recovery tools.

**How it showed.** With `backup --follow` upgraded last, the leader raised the format under it. It then retried for ever, so nothing restarted it, and a restore lacked the later changes.

**Cause.** The leader waits for 10 s without a call of an older release. An archive reads the log from a follower, and calls the leader once a minute.

**Fix.** Only the leader serves the log to an older release, whose reader already tries every member. An archive of this release exits when it is refused for its format.

An archive of release 0.3.0 that was paused or cut off for 10 s still missed the upgrade. It stores entries without decoding them, so the members now answer its two calls
in format 4 too: the read of the log, and a read that names no row. This release restores such an archive.

**Cost.** Until the format is raised, an older archive or mirror reads the log from the leader. Afterwards an older archive writes no checkpoint and records no progress,
so its log grows, it cannot recover from a gap, and `PhotostoreBackupTooOld` fires.

**Rejected.** That release exits only if its disk fails or the members name another cluster, which would be a false answer.

**Test.** `TestArchiveOfTheOldReleaseHoldsTheFormatBack` and `TestPausedOldArchiveContinuesItsLogAfterTheUpgrade` in `test/upgrade`, and `TestFollowerDoesNotRetryAFormatRefusal`.
