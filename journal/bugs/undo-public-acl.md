# `undo` silently made an object private, and each rerun added a version

**Found by** the independent test of the mirror, undo and erasure.

## How it showed

A public object was deleted after its bucket had got `BlockPublicAcls`. The undo returned it as private without a message, and three runs left four versions.

## Cause

The index clears an ACL that the bucket refuses, but the undo compared the new version with the public one.

## Fix

The undo names each such key, counts it, and takes the private version for its own result. The object stays private, because the bucket's owner has forbidden new public ACLs.

**Cost:** two lookups for each changed key in such a bucket.

## Test

`TestUndoNamesAKeyThatBecomesPrivate` in `test/deletions`.
