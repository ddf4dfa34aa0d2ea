# A walk of all manifests missed a version that became current

**Found by** the independent test of the operator's tools, from reading.

**How it showed.** If a key's newest version or delete marker was removed between two pages, the walk could miss the version below it. `fsck`, `object drop-lost` and the last pass of `data-key reencrypt`
then reported nothing about that version. A version that became noncurrent was counted twice. While clients added and removed delete markers, ten runs of `fsck` counted 10,608 to 10,628 of 10,624 versions.

**Cause.** The query read the table of current versions and then the table of all others, and a row moves between the two.

**Fix.** It merges the tables as a listing of versions does: by bucket, by key, and newest first. A version keeps its position in that order. `check-erased`, `undo` and the copy back of a restore already used that listing.

**Limit.** The cursor has a new encoding, so the fix applies only to a walk that begins at format 4. At first it applied to every walk, which [broke walks during an upgrade](manifest-walk-fails-in-a-mixed-group.md).

**Test.** `TestManifestWalkVisitsEachMovedVersionOnce` in `internal/meta/index`.

The search for losses had the same mistake between its two walks: it read the versions before the uploads, and missed an upload that was completed in between.
It now reads the uploads first (`TestLostUploadThatIsCompletedDuringTheWalkIsFound`).
