# A second restore duplicated a re-encrypted upload of 0.1.0

**Found by** the independent test of the fixes.

## How it showed

Forty re-encrypted uploads became 40 versions in the first restore and 76 in the second.

## Cause

[The fix for one restore](restore-duplicates-reencrypted-upload-of-format-1.md) looks for a re-encryption without a former salt. In the second restore a salvaged copy
stands for it, and the parser of that copy's metadata skips an entry without a salt.

## Fix

The check also reads those entries.

## Test

`TestCopyOfAReencryptionStandsForItsUnsealedUpload` in `internal/ops/salvage`.
