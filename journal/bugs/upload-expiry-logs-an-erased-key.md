# The expiry of a completed upload left its key in the Raft log

**Found by** the independent test of the operator's tools, from reading.

**How it showed.** A member reported that it had erased the key of a deleted multipart object, which is what `check-erased` relies on. A file of its Raft log had the key until the next pass.

**Cause.** A completed upload keeps a record for an hour, and the entry that expires the record has the key. A pass erases the log only up to the start of the previous pass,
but took into account only the records that existed at its own start. It overlooked a record that expired between the two.

**Fix.** The start of a pass covers no time after the completion of an upload that has its record then.

**Cost.** A delete in the hour before a pass can take one more pass to be reported as erased, if a multipart upload was completed before it in that hour.

**Test.** `TestErasureCoversTheExpiryOfACompletedUpload` in `test/metagroup`.
