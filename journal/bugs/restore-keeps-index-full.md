# `finish-restore` failed if the backup was taken while a metadata disk was full

**Found by** the independent test of recent fixes. It was a regression of [the fix for a new leader](new-leader-ignores-full-disk.md).

**How it showed.** Right after a restore to empty disks, `finish-restore` reported a nearly full metadata disk, and offered `--discard-uploads`.

**Cause.** The restored index kept `IndexFull`, which a new leader clears only after 5 s.

**Fix.** A new lineage starts without the flag. The leader sets it as soon as a member reports a shortage.

**Test.** `TestRestoreForgetsThatTheFormerDisksWereFull`.
