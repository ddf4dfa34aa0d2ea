# An archive that could not be restored was reported as current

**Found by** the independent test of the operator's tools.

**How it showed.** A log segment was truncated while `backup --follow` was stopped, or the only checkpoint was removed while it ran. A minute later
the status said that the backup was 6 s old, and a restore was refused. That would have lasted until the next checkpoint, six hours later.

**Cause.** The command reported its progress from memory, and never read its files again.

**Fix.** Before each report, and before it activates a data key, the command verifies the files that a restore to the end needs. A damaged log starts a new
chain, and a damaged checkpoint a new checkpoint. Nothing is reported until that is complete. The host lacks the recovery key, so each frame now names its last
entry in the clear, and each checkpoint has `checksums.json` with the checksums of the stored bytes. Files that are new or have changed are read at once, and
the others once an hour, for about 10 s of each minute.

**Wrong guess.** The first version skipped a segment whose size and modification time were unchanged. It missed the removal of the next segment, which
changes the entry at which this one must end.

**Cost.** Each checkpoint is read once more when it is written, and the newest one with its log once an hour. A start reads the log since the newest checkpoint.
A checkpoint of release 0.3.0 has no checksums, so the first start writes a new one. Older checkpoints and their log are not verified: nothing could repair them.

**Tests.** `TestVerifierFindsDamageToEachFileThatARestoreNeeds` and `TestFollowerReplacesADamagedSegmentAndADamagedCheckpoint`.
