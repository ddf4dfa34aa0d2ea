# A repeated `undo` added its versions again after a re-encryption

**Found by** the independent test of [the comparison of blobs](undo-ignores-equal-md5.md), which had caused it.

**How it showed.** The second run reverted each key that the first had restored.

**Cause.** A re-encryption gives separate blobs to versions that shared them.

**Fix.** From format 4, a version that shares blobs records the version for which they were uploaded. A re-encryption keeps that ID, and the undo compares it.

**Cost.** Up to 9 bytes in such a manifest. A version that an undo added before format 4 has no such record, and after a re-encryption counts as an overwrite with identical bytes.

**Failed attempt.** The first fix accepted an equal digest if an undo to the same time had added the version. An undo to another time still added one.

**Tests.** `TestUndoIsIdempotentAcrossAReencryption` and `TestUndoAddsNoRedundantVersionAfterAReencryption` in `test/deletions`.
