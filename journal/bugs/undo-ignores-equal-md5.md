# `undo` kept an overwrite with the same MD5 digest

**Found by** the second independent test of the operator's tools.

**How it showed.** After an overwrite with a crafted collision, `undo` exited with 0 and reverted nothing.

**Cause.** A change counted as applied if digest, size and attributes were equal.

**Fix.** The versions must share their blobs, as they do after an undo. Checksums would not suffice: a version may have none, or a CRC.

**Cost.** An overwrite with identical bytes is now reverted too, which changes no content.

**Test.** `TestUndoRevertsAnOverwriteWithTheSameMD5` in `test/deletions`.
