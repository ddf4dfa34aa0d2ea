# An active node was called retired

**Found by** the independent test of the operator's work.

**Symptom.** A retiring node restarted on an empty directory. `node retire --wait` printed "retired and safe to switch off" with its name, while the new disk was active and owned 150 vnodes.

**Cause.** The command followed the ID of the former disk, took its removal for success, and printed a name that had passed to another disk.

**Fix.** The command fails as soon as one of its names belongs to a node that it has not retired, and says what to do.

**Cost.** None.

**Tests.** `TestRetirementFailsOnceTheNameBelongsToAnotherDisk` in `cmd/photostore`, and `TestRetireCommandFailsIfItsNodeStartsOnAnotherDisk` in `test/operations`.
