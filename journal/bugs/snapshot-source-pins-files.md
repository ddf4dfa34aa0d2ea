# A snapshot's source stopped the uploads

**Symptom.** A checkpoint is a set of hard links, so it keeps the tables that compactions replace. If those took the source's disk to its reserve, uploads stopped until the transfer ended.

**Fix.** A member that reaches its reserve deletes its checkpoints first, and reports a shortage only if that outlasts them by a second.

That alone could restart a large transfer for ever. The source therefore remembers the name, size and modification time of each evicted table. Its next checkpoint
lists the tables that are unchanged, and the receiver keeps those. Name and size would not do, because an installed snapshot uses the same numbers again.

Checkpoints that are opened during a shortage stay. Evicting them too would make it impossible to move the index to a larger disk.

**Cost.** A backup that is in progress at that moment fails, and must be repeated.

**Tests.** `TestSnapshotSourceFreesPinnedFilesBeforeItStopsUploads` and `TestFetchKeepsOnlyTheUnchangedTablesOfTheSameSource`.
The receiver now keeps that record, so that it also [survives a restart of the source](../long-operations.md#filling-a-member).
