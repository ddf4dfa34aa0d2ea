# A key that was written once failed conditions on its own date

**Found by** the independent test of the fixes.

**How it showed.** After PUT A, DELETE A and PUT B within one second, B got 412 for `If-Unmodified-Since` with its own `Last-Modified`, if both keys had the same hash slot.

**Cause.** The row that [keeps the date of a deleted object](date-conditions-miss-changes.md) held only that date, and all keys share 262,144 rows.

**Fix.** The row also lists the 64-bit hashes of the deleted keys. At 16 hashes it matches every key, so that crafted names cannot grow it.
That takes 16 keys of one slot that are written and deleted within one second.

**Cost.** One more read and up to 10 bytes for the delete of an object within its own second.

**Test.** `TestDeletedObjectSharesItsDateOnlyWithItsOwnKey`.
