# The archive trusted the only date of an earlier release's checkpoint

**Found by** a review of [the fix for a wrong clock on the archive's host](wrong-clock-empties-archive.md).

**Symptom.** An earlier release had dated a checkpoint with a clock that was 3 days slow. After the upgrade, a retention of a day removed everything before it, including a backup that was an hour old.

**Cause.** Retention needs two clocks to agree, but that checkpoint's one date stood for both.

**Fix.** A checkpoint with one date makes nothing expire. It expires, with the files before it, when a later checkpoint with two dates has outlived the retention period.

**Cost.** Nothing expires for one retention period after the upgrade, so the archive grows once to about twice its size, and keeps deleted keys that much longer.

**Rejected.** The order of the dates reveals only a clock that stepped back, and not one that was always slow. The stamps in the log would do, but the writer of an encrypted archive cannot read them.

**Test.** `TestSingleDateOfAnEarlierReleaseExpiresNothing`.
