# Restoring an older and then a newer backup destroyed a multipart object

**Found by.** The independent test of the operator's tools.

**Symptom.** Backup B had an object that the restore of backup A had copied back. After another restore of A and then one of B, `finish-restore` dropped the
object, although the disks had its bytes.

**Cause.** Salvage matched the copy on the disks to B's version by the client's multipart ETag, but a version that was copied back has the plain MD5.
It also never matched a version in a salvage bucket, and it matched all uploads of equal content to one version.

**Fix.** It accepts both ETags, repairs the versions in salvage buckets too, and prefers a version that no earlier upload has matched.

**Cost.** None.

**Tests.** `TestLaterBackupGetsTheBytesOfItsSalvagedCopiesFromAnotherRestore` in test/salvage.
