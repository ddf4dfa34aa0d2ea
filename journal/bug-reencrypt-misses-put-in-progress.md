# A PUT in progress commits under the former key after `reencrypt`

**Found by** the independent test of the operator's tools.

## How it showed

A PUT began before `data-key rotate --now`, and committed after `data-key reencrypt` had exited with 0.

## Cause

The gateway selects the key before it reads the body, and the commit accepts any known key. The index has no record of a PUT of up to 8 MiB until then.

## Fix

**Open**, and no fix was built. A second run finds the version. The index could refuse a commit under a former key once a re-encryption has begun; refusing it after every rotation would fail ordinary uploads.

## Test

`TestKnownBugReencryptionMissesAPutInProgress` in `test/deletions`.
