# A restore reported the discarded attempt of an acknowledged PUT as `failed`

**Found by** the independent test of recent fixes.

**How it showed.** A small PUT followed a change of its bucket's settings, and got 200. After a restore, `finish-restore` reported a `failed` upload (`Internal`) of that key. The content was right.

**Cause.** `serveOptimisticPut` stores the body while it confirms the cached settings. If they have changed, it discards that attempt and stores the body again. The first attempt is recorded on the disks as a failed request, and salvage treats it as a separate upload.

**Fix.** The record of the discarded attempt has the code `ConfigChanged`, also if the write of its blob failed, and salvage omits such an attempt. It never reached a commit.

**Test.** `TestRestoreReportsNoAcknowledgedPutAsFailed` in `test/salvage`. Without the fix, eight runs reported 36 to 39 of its 40 PUTs.
