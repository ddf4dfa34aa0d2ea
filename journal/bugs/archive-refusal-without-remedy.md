# The refusal of a damaged archive named nothing that could be restored

**Found by** the independent test of the recovery tools.

**How it showed.** If the first frame that a restore read was damaged, the refusal named no time for `--until`.

**Cause.** The time came from the entries that this scan had read. By the same mistake, it could lie before the oldest checkpoint.

**Fix.** If the intact log ends before the checkpoint, the refusal names the checkpoint's directory, which is a single backup. It then scans from the earlier
checkpoints for the last time that `--until` can restore, or says that the chain has none.

**Cost.** Such a refusal reads more of the log.

**Test.** `TestRefusalForDamageBesideACheckpointNamesWhatCanBeRestored`.
