# `check-erased` passed a backup that a fast clock had dated

**Found by** an independent test of expiry under wrong clocks.

**Symptom.** A backup was written on a host whose clock was 10 days fast. It held a key that was deleted afterwards, and `check-erased --backups` exited with 0.

**Cause.** The command compared the backup's date, from that host's clock, with the end of a pass of erasure, from a metadata node's clock.

**Fix.** A pass also records the log index at its end. A backup or a log segment is a holder if it precedes the pass by its date or by its log index. The date stays, because a
restore can reuse log indexes. An unfinished backup has no log index, and is a holder if its files are dated in the future.

**Cost.** None. A pass of an earlier release has no log index, so only the date counts for it.

**Tests.** `TestBackupMustFollowThePassByDateAndByLogIndex` and `TestLowestLogIndexIgnoresTheDates`.
