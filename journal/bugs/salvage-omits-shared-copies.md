# `finish-restore` omits the copies after the backup (open)

**Found by** an independent test of shared copies.

**How it showed.** Photos were uploaded, copied to other keys and deleted after the backup. After `restore --accept-loss`, the salvage reported nothing as unsalvaged, but had the bytes only under the deleted keys.

**Cause.** Salvage reads the descriptors on the data disks, and a copy that shares its source's blobs writes none. Once a gateway has rewritten the copy, it has its own.

**Not fixed.** Each copy would need a blob of its own for its descriptor. That costs every copy a write to N disks, and breaks the rule that versions share whole lists of blobs, on which their release, coding and `fsck` rely.
The command and the manual now say that such copies must be repeated. An exact restore keeps them.

Reading the copies from the recovery log was considered too. It helps only where the log has survived, and an exact restore then keeps them anyway. The key of a copy whose entry is in the gap is on no disk,
so no change to the salvage alone can return it.

Two histories that copy one photo to different keys, and then lose that entry, leave the same disks. So only a write for each copy removes the loss completely.
The copies before the gap survive `restore --accept-loss` without a directory. Those after it could be read from the later segments and frames. That needs a second reader of the commands, which must run before the new lineage overwrites the tail files, and was not built.

**Test.** `TestKnownBugCopyAfterTheBackupIsNotSalvaged`, which is expected to fail.
