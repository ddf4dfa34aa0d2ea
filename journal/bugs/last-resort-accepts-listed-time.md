# `restore --accept-loss --until` dropped the photo whose listed time it was given

**Found by** a review of [the same mistake in `undo` and `restore --until`](listed-time-precedes-its-version.md).

**How it showed.** A listing omits the milliseconds, so its time precedes the upload. The restored index lacked that photo, without a word.

**Cause.** The check was part of the restore into a running cluster only.

**Fix.** It belongs to the archive now, and every restore to a time calls it, including the dry run.

**Cost.** For a whole second, one more read of the archived log around it.

**Test.** `TestLastResortRefusesTheListedTimeOfAnUpload`.
