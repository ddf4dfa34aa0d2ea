# A restore reports the discarded attempt of an acknowledged PUT as `failed`

**Found by** the independent test of recent fixes.

**How it showed.** A small PUT followed a change of its bucket's settings, and got 200. After a restore, `finish-restore` reported a `failed` upload (`Internal`) of that key. The content was right.

**Cause.** `serveOptimisticPut` stores the body while it confirms the cached settings. If they have changed, it discards that attempt and stores the body again. The first attempt is recorded on the disks as a failed request, and salvage treats it as a separate upload.

**Fix.** None, and none was tried. A failure code for a repeated attempt would let salvage omit it.

**Test.** `TestKnownBugRestoreReportsAnAcknowledgedPutAsFailed` needs one such report among 40 PUTs. Eight runs had 36 to 39.
