# Two retired nodes that were switched off disabled the outcome `incomplete`

**Found by.** The second independent test of the operator's tools.

**Symptom.** A restore copied back 17 of 20 uploads that had been deleted, and collected on all but one disk.

**Cause.** Salvage assumed that any unsearched node could hold the missing copies, even one that had retired before the backup.

**Fix.** A restore marks the nodes that the backup has as retired or replaced, and salvage does not count them. The mark needs a backup of format 4.

**Alternatives.** Ignoring every retired node would leave acknowledged uploads behind whenever an operator retires two lost disks after the restore.

**Cost.** If two retirements were cancelled after the backup and both nodes are down, their uploads are `incomplete` [until one returns](incomplete-after-late-disks.md).

**What remains.** With a backup from before format 4, such uploads still return. Take a backup directly after the upgrade.
`TestKnownBugRetiredNodesOfAnOldBackupReviveACollectedUpload` in test/upgrade shows it.

**Test.** `TestNodesThatRetiredBeforeTheBackupExplainNoMissingCopy` in test/salvage.
