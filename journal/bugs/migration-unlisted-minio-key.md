# A migration misses a key that MinIO does not list

**Found by** the second independent test of clients and connectors. The bug is open.

**How it shows.** MinIO has `p` and `p/q`, and serves both. `check-migration` reports no difference from a target that has only `p`.

**Cause.** MinIO (release of 2025-01-20) stores an object as a directory, and its listings do not descend into one.

**Failed attempts.** ListObjects, ListObjectsV2 and ListObjectVersions were tried with an empty prefix, `p/`, a part of the key and the whole key, and
ListObjectsV2 also with a delimiter and with `start-after`. None returns the key, so an S3 client finds it only if it knows its name. The manual says where to get the names.

**Partial fix.** `check-migration` no longer passes when it cannot know. With MinIO on either side it exits with 2 unless `--unlisted-keys` names those keys,
which it compares by name. It still cannot find them by itself.

**Test.** `TestCheckOfMinIONeedsItsUnlistedKeys` and `TestKnownBugMigrationMissesAKeyThatMinIODoesNotList`.
