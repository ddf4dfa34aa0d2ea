# Late disks left acknowledged multipart uploads as `incomplete`

**Found by** the independent test of the fixes.

**How it showed.** A restore was finished with 3 of 6 disks away. After they had returned, 4 to 6 of 400 multipart uploads stayed in `salvaged-BUCKET` as `incomplete`.

**Cause.** The part was only on the late disks, so the first run saved the completion as a fragment, and collection removed two of its copies. The second run found the third, and counted only that.

**Fix.** A fragment records the disks on which its blob was found, as an incomplete upload does, and a later run counts them. A fragment of a failed request records none, because the record of that failure is collected too.

**Tests.** `TestCollectedCopiesOfAFragmentCountForItsUpload` and `TestFragmentHasOnlyTheFailureOfItsRequest` in `internal/ops/salvage`. A cluster test needs hundreds of uploads to meet this placement, and was dropped as too slow.
