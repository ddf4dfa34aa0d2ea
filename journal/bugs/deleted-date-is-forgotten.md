# A new object passed the date conditions of a deleted one

**Found by** the independent test of recent fixes, in two forms.

**How it showed.** With the date of a deleted object, `If-Modified-Since` got 304 and `If-Unmodified-Since` got 206 for its replacement:

- in plain use, after a version and then its predecessor were removed, and the key was written again within that second;
- after a PUT through a gateway that was 3 s fast, and a DELETE and a PUT through another.

**Cause.** A row of `TableHiddenDate` had one date for all its keys, which any later delete replaced, even by an earlier date. It was compared only for equality.

**Fix.** The row keeps the highest date of each key until the members' time has passed it.
An object with an earlier date stores it as `HiddenDate`, which only the date conditions read.

**Cost.** Such an object counts as modified since every date up to that one, including its own. While the table has a future date, each write reads one more row.

**Limit.** A row holds 16 keys, and there are 262,144 rows. An evicted date still marks an equal one, but not an earlier one.

**Failed attempt.** A new version was not dated before the deleted one. The next independent test showed that the recovery tools take that future date for the time of the write:
`undo` hid a live object, `check-erased` passed too early, and the resolution of a fork kept an overwritten object in place of its successor. That part was reverted.

**Tests.** `TestRemovalOfAnOlderVersionKeepsTheHiddenDate`, `TestNewObjectDoesNotInheritTheDateOfADeletedOne`,
`TestNewObjectsRecordTheLaterDateOfADeletedOne`, `TestObjectIsModifiedSinceEveryDateUpToItsHiddenDate`.
