# A repeated `undo` added its versions again after a re-encryption

**Found by** the independent test of [the comparison of blobs](bug-undo-ignores-equal-md5.md), which had caused it.

**How it showed.** The second run reverted each key that the first had restored.

**Cause.** A re-encryption gives separate blobs to versions that shared them.

**Fix.** A version that an undo to the same time has added needs only the same digest.

**Test.** `TestUndoIsIdempotentAcrossAReencryption` in `test/deletions`.

**Still open.** An undo to another time adds a version with the same content: `TestKnownBugUndoAddsARedundantVersionAfterAReencryption`.
