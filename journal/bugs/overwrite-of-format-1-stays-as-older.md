# An overwrite that 0.1.0 acknowledged after the backup was never copied back

**Found by** the independent test of the operator's tools.

## How it showed

The overwrite stayed in `salvaged-BUCKET` as `older`. If the backup's version had been collected, its key got 404.

## Cause

A blob of format 1 has no time, and the copy back compared only times.

## Fix

The salvaged copy records the blob's generation, and one above the backup's follows every version of the backup. That holds only in the first lineage and without a fork,
because such a blob does not name the history that counted its generation.

Two older mistakes would then have made the wrong overwrite current, and were fixed with it:

- Salvage left out an upload with the content of the key's newest version, and ordered equal uploads by the first of them. After A, B, A, the key would have had B.
- A second restore ordered the first one's copies by their IDs. A run under load with two restores showed 11 wrong keys before the fix, and 17 with its first version.

**Open:** an overwrite in the backup's own generation stays `older`. A PUT that failed in that generation, before the backup's version was written, leaves the same blob
and the same backup, and must not become current. The same holds for any generation if the backup's is unknown or from another history.

## Test

`TestRestoreReturnsTheOverwritesOfFormat1` in `test/upgrade`. `TestOnlyAGenerationOfTheBackupsHistoryDatesAnUnsealedOverwrite`, `TestUnsealedUploadsKeepTheirOrderInALaterRun`
and `TestKnownBugUnsealedOverwriteInTheBackupsGenerationStays` in `internal/ops/salvage`.
