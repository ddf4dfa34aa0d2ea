# A restore cannot return bytes that have been collected (a limit)

**Found by.** The design of the restore, which recorded it as a limit.

**Symptom.** An object is deleted by mistake in a bucket without versioning. After the grace period, a restore to an earlier state leaves its key absent.

**Cause.** A backup holds no bytes, and collection does not know what it names.

**Why no fix exists.** Take two histories with the same requests: a PUT, a backup, a DELETE, and 25 minutes without any. In the first, the delete was a mistake and a restore follows, so a disk
must still have the bytes. In the second, it was a request for erasure, and the store has promised that no disk has them. Nothing tells the two apart until then. Bytes in the backup would
be a second store, which is what a mirror with `--delete-delay` is.

**Failed attempt.** Once any backup had been recorded, the index kept deleted blobs for 24 hours, the retention of an archive. With a grace period of 4 s, one object was deleted and another
written 50 times. Ten grace periods later, a restore returned the deleted object, against 404 without the change. But the disk held 51 blobs instead of 1, the deleted name was still on it,
and `check-erased` named the grace period as a holder. It was removed: every cluster with a backup would miss the time for erasure, and deletes would free no space on a full disk for a day.
A single backup has no retention, so it would still outlive its bytes. An operator who prefers that trade sets `gc-grace`.

**Why the restore does not refuse.** Any delete that was collected after a backup leaves such a version, so a refusal would stop most restores.
`restore --until` and its dry run name each of them as `lost`.

**Test.** `TestRestoreUntilKeepsLaterUploadsAndRevocations` in test/restore asserts that line, and that the other objects return.
