# The archive cannot restore to its end after a gap

**Found by** the design of the archive.

**How it shows.** After a gap in the log or a restore, a restore to the end is refused until the new checkpoint is complete. So it is if `archive.json` or
the newest `chain.json` is unreadable. The refusal names the times that `--until` can restore.

**Cause.** The entries of the gap exist nowhere, so only a new checkpoint can connect the later log. Without the two records, a missing last segment or chain cannot be noticed.

**What changed.** A running follower now writes a damaged `archive.json` again within a minute, and no longer only at its start.

**Rejected.** Restoring the end of the previous chain would return an older state as the newest. Members that keep their log for the follower would let a stopped
follower fill their disks.

**Test.** `TestKnownBugArchiveCannotRestoreToItsEndBeforeTheCheckpointAfterAGap` is expected to fail.

**Outcome in release 0.5.0.** 397a4740 fills an archive's gaps from the recovery log. `TestArchiveWithAGapProvidesItsFormerChainToAnExactRestore` replaced the test above.
