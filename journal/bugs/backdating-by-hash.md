# A hash match dropped an acknowledged copy

**Found by** the independent test of the metadata group.

**How it showed.** A large copy to the key `p` followed by 16 zero bytes got 200, and the key did not exist. Another key had received
multipart uploads meanwhile, and the leader had changed.

**Cause.** A delete without versioning leaves no row, so backdating took any change with the key's hash for one, and released the copy's blobs.
That key has the hash of the bucket's uploads. Two ordinary keys with equal hashes would do the same.

**Fix.** From format 4 on, a write or delete notes its log index in the rows of the key's own internal uploads, and only that note permits
backdating. A hash can now cause only a refusal. The members keep those uploads in memory, so a key without one costs no read.

**Cost.** One map lookup for each write, and a second number in the row.

**Tests.** `TestChangeWithTheSameHashIsNoDeleteOfTheKey` and `TestUploadStaysBackdatableAcrossARestart`.
