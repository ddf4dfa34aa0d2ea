# A salvaged upload gets another version ID (open)

**Found by** the developers, who documented it as a limit.

**How it shows.** An upload that followed the backup returns with its bytes, but the version ID that its client has stored gets 404.

**Cause.** The index assigns the ID at the commit, after the blobs are stored, so only the lost log had it. Keeping it needs the second log that
[the other changes after a backup](bug-changes-after-the-backup.md) need, which was not built.

**Test.** `TestKnownBugRestoreChangesTheVersionIDOfASalvagedUpload` in `test/salvage`.
