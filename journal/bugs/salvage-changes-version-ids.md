# A salvaged upload gets another version ID

**Found by** the developers, who documented it as a limit.

**How it shows.** An upload that followed the backup returns with its bytes, but the version ID that its client has stored gets 404.

**Cause.** The index assigns the ID at the commit, after the blobs are stored, so only the lost log had it. Keeping it needs the second log that
[the other changes after a backup](changes-after-the-backup.md) need.

**Failed attempt.** The gateway stored the ID in [a further blob after each commit](failed-upload-copied-back.md), and the copy back linked the version under it. The test passed,
but that blob is collected after the grace period. It doubles the synced blob writes of every small PUT and helps only the last 15 minutes before the loss, so it was removed.

**Second failed attempt.** In a versioned bucket, every PUT created an internal upload first. Its ID went into the descriptor, and both the commit and the copy back gave it to the version.
The test passed. But a key's versions are ordered by their IDs, so an upload that another has overtaken needs a new one: with two concurrent clients on each key, a restore still
changed 15 of 400 IDs. It also adds a commit to each small PUT, and `undo` takes a version with an ID from before its own start for an earlier write, so it could hide a concurrent one. It was removed.

**Third failed attempt.** With [a bounded second log](changes-after-the-backup.md) the test passed, because the restore replayed the commit. That page says why it was not adopted.

**Not tried.** The public ID could include a random number that the descriptor has too, and resolve to the new version. Every manifest, listing and commit result would need
that number, and listings would still show another ID.

**Test.** `TestKnownBugRestoreChangesTheVersionIDOfASalvagedUpload` in `test/salvage`.

**Outcome in release 0.5.0.** An [exact restore](../exact-restore.md) keeps every version ID, and 59c81a88 removed the test above. After `restore --accept-loss`, a salvaged upload still gets a new ID.
