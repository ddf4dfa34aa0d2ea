# A re-encryption changed the bucket and the order of salvaged uploads

**Found by.** The independent test of the operator's commands, by reading.

**Symptom.** A copy that was re-encrypted in `salvaged-BUCKET` did not return to its bucket after another restore. A backdated version and its
successor, once re-encrypted, were ordered at random.

**Cause.** The new blobs looked like a client's upload to a bucket of that name. The two versions have the same time.

**Fix.** The descriptor says that the bucket is salvage's own, and salvage writes such a version straight back to it. Versions of one time are ordered
by their IDs.

**Cost.** None.

**Alternatives.** Labelling the blobs with the original bucket would keep a restored version in the salvage bucket from getting its bytes back in
place.

**Tests.** `TestCopyThatWasReencryptedInASalvageBucketReturnsToItsOriginalBucket` in test/salvage, and
`TestReencryptedVersionsOfOneTimeKeepTheirOrder` in internal/ops/salvage.
