# The duplicate of a hedged write revived a deleted object of release 0.1.0

**Found by.** The second independent test of the operator's tools.

**Symptom.** A restore returned up to 10 of 40 objects that were deleted shortly before the backup.

**Cause.** Unsealed blobs with equal content can be separate uploads, so the duplicate counted as lost. [No guard applied to it](stale-disk-revives-format-1-objects.md).

**Fix.** An unsealed upload whose generation the backup knows is `older` if the index has, or has deleted, another blob of its key, or has a recent change of the key or its bucket.

**Cost.** An acknowledged upload of format 1 to such a key stays in the salvage bucket if it followed the backup within the same generation, an eighth of the grace period.
`copy-back --keys` returns it.

**Test.** `TestUnsealedUploadThatMayPrecedeADeleteIsSuperseded` in internal/ops/salvage.
