# An upgrade stalled a running archive of the older release

**Found by** the independent test of the recovery tools.

**How it showed.** With `backup --follow` upgraded last, the leader raised the format under it. It then retried for ever, so nothing restarted it, and a restore lacked the later changes.

**Cause.** The leader waits for 10 s without a call of an older release. An archive reads the log from a follower, and calls the leader once a minute.

**Fix.** Only the leader serves the log to an older release, whose reader already tries every member. An archive of this release exits when it is refused for its format.

**Cost.** Until it is upgraded, an older archive or mirror reads the log from the leader. One that is paused or cut off for 10 s still misses the upgrade, and then does not exit.

**Test.** `TestArchiveOfTheOldReleaseHoldsTheFormatBack` in `test/upgrade`, and `TestFollowerDoesNotRetryAFormatRefusal`.
`TestKnownBugPausedOldArchiveMissesTheUpgradeAndDoesNotExit` shows what remains.
