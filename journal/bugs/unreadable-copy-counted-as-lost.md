# A copy that could not be read counted as lost

**Found by** independent tests of the operator's tools and of the storage, in three forms.

**Symptom.** `object drop-lost` without `--force` removed intact objects while their nodes ran with unmounted disks, with disks that returned EIO, or without their SSDs.
The devices returned intact, and collection then erased the blobs. With the same nodes stopped, the command refused.
`finish-restore`, `fsck`, `object locate`, `restore --until` and the owners' list of lost blobs used the same answers.

**Cause.** A node's audit had no answer for "cannot tell". A failed `stat`, a read error and an absent file of an unmounted disk became "missing" or "corrupt".
A blob in an upload log that the start could not read, or behind an unreadable page, was not in the catalog and so was "missing" too. The tools protected only the nodes whose calls failed.

**Fix.** `Auditor.CheckBlob` returns "missing" or "corrupt" only with proof: wrong bytes, or an absent or short file in a directory that still is this disk, or the absence from a catalog that is complete.
Everything else is `CopyUnknown`, with a reason. The tools treat such a node like one that does not answer, and still use the copies that it shows.
A fetch answers `Unavailable` in place of `BlobMissing`, so no owner lists the blob as lost, no fragment counts as undecodable, and no former owner is released.
A salvage exports what such a node can read, and does not allow it to collect while a device is unavailable.

An unread upload log ends like an unreadable page: once the node has seen every partition with all its copies, nothing depends on it.
A log directory that is empty or absent may be a new SSD or one that is not mounted. It counts like a replaced disk: `fsck` reports the objects as dangling, and `drop-lost` needs `--force`.

**Cost.** `drop-lost` needs `--force` for a last copy on a bad sector. `fsck` counts a bad sector as `under_replicated` and names the node, where it said `corrupt`.
A node that has ever lost a log directory reads the records of all partitions once after each start. A data node of 0.5.0 still gives the old answers. No stored format changed.

**Options that failed.** Refusing while any node has `HasFailedDisk` would also refuse beside a read-only rescue disk, misses the seconds before the leader knows, and says nothing about SSDs.
Treating a replaced log directory like an unreadable one would keep `finish-restore` from ever succeeding after the loss of all SSDs.

**Tests.** `audit_test.go` in `internal/data/blobstore`, `TestPartitionWithALostBlobKeepsItsFormerOwnerWithoutProof` in `internal/data/reconcile`, and `unreadable_devices_test.go` in `test/salvage`.
