# A re-encrypted version with a future date replaced its overwrite after a restore

**Found by** a review of [the other uses of a raised date](raised-date-misleads-undo-and-salvage.md), and shown on real processes.

## How it showed

After the backup, a gateway that was 10 minutes fast wrote a key. With correct clocks it was overwritten, re-encrypted and overwritten again. A restore made the second content current,
and listed the key as `unverified`.

## Cause

A re-encryption recorded the version's date as the time by which salvage orders it.

## Fix

It also records the time of the write, or one just before the next version's if that is earlier, and salvage orders it by that.
Recording that time in place of the date [caused a regression](reencrypted-overwrite-stays-as-older.md).

**Failed attempt.** With only the time of the write, the fast gateway's own version became current, even without the last overwrite.

**Open:** the fast gateway's own version keeps its future time if it is re-encrypted while it is still current. An overwrite before that time then ends up below it, and the key is `unverified`.
The manifest has no other time. The same happens if only that version is re-encrypted after its overwrite, whose blob precedes its commit: `TestKnownBugLaterReencryptionOfAFutureDateFollowsItsOverwrite`.

**Failed attempt at the open case.** The re-encryption took the time in the descriptor of the version's last blob, if that was earlier. On real processes that corrected the first case.
But a version that `undo` adds shares the blobs of an older one, and so got that one's time: with correct clocks, a restore made the undone content current. That is worse, so it was dropped.

**Cost:** a re-encryption looks up the bucket for each version, and with versioning lists up to 100 versions.

## Test

`TestReencryptionsRecordWriteTimesInTheOrderOfTheVersions` and `TestKnownBugReencryptionOfAFutureDateFollowsItsOverwrite` in `internal/ops/salvage`.
