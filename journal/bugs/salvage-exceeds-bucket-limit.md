# The limit on buckets kept a restore from ending

**Found by** the independent test of the operator's tools.

**How it showed.** Of 9,900 buckets, 200 had an upload after the backup. `finish-restore` could not salvage 101 of them, and offered to discard them.

**Cause.** The buckets that salvage creates counted against the limit of 10,000.

**Fix.** From format 4 on, the index neither refuses nor counts them. It also accepts a bucket that the copy back recreates, because the backup may be full of buckets that were deleted since.

**Cost.** Until the operator deletes the salvage buckets, the members can hold four times as many bucket records.

**Test.** `TestBucketLimitNeitherRefusesNorCountsSalvageBuckets` in `internal/meta/index`.
