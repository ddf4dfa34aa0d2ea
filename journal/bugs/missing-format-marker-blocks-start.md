# A member without Pebble's format marker failed at every start

**Found by** the second independent test of the core, as a lead.

**How it showed.** After the loss of `marker.format-version.*` in the index or the Raft log, each start ended with "database already exists and is not pristine".

**Cause.** The check of the files opens the database without its write-ahead logs, so Pebble missed the marker only if there was a table.
Before the first flush the check passed, and the real open then failed with an error that did not count as corruption.

**Fix.** A logged write without that marker is corruption, so the member downloads a new index. The mirror's queue has the same check. It has no cost.

**Tests.** `TestMissingFormatMarkerBeforeTheFirstFlushIsCorruption` and `TestMemberWithoutFormatMarkerHealsBeforeItsFirstFlush`.

**A lead that did not repeat.** A damaged `.flash-directories` was suspected of blocking `check-erased` for good. Empty, truncated, zeroed and mistyped content
each failed once and was rewritten. That hid [the opposite bug](damaged-flash-list-is-forgotten.md).
