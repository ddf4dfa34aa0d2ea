# A member with a truncated or missing table exited at every start

**Found by.** The independent test of the fixes to the metadata group.

**How it showed.** A member whose table had lost one byte exited at each start, and never replaced its index. So did one without a table, its manifest or a marker file.

**Cause.** Only `pebble.ErrCorruption` led to the replacement. Pebble reports a wrong size as plain text, and a missing file in several ways.

**Fix.** Each start first opens the manifest and the tables read-only. Every failure of that is corruption, except an error of the operating system other
than a missing file, a held lock, and the format of a newer Pebble. Write-ahead logs without a manifest's marker are corruption too; Pebble would create an empty database there.
So is an installed index without the marker that names it, which a start used to delete.

**Cost.** That of [the check for gaps](lost-write-ahead-log.md), which needs the same read.

**Alternatives and wrong guesses.** Matching the texts of Pebble's errors would miss the next one. Taking every error for corruption would discard an intact index when descriptors run out.

**Test.** `TestMemberWithTruncatedOrMissingFileHealsAtStart`, `TestInstalledIndexWithoutMarkerIsCorruptAndKept` and `TestDamageToAnyOlderFileIsCorruption`. `TestSystemErrorIsNotCorruption` shows the converse.
