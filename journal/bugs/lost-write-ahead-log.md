# Damage to one member's older write-ahead log made the data nodes delete acknowledged objects

**Found by.** The independent test of the fixes to the metadata group.

**How it showed.** A stopped follower had two unflushed write-ahead logs of its index. The older was empty, was missing, or had one flipped
bit in a record's log number. The member started, answered 404 for 73 of 200 objects, and the data nodes that read from it deleted those blobs.

**Cause.** Pebble replays whatever logs it finds, and the newer one holds the applied position. The fix for
[a damaged manifest](damaged-manifest.md) checked one file, not the property that matters: a crash loses only the newest writes, so no write
may be missing before a later one. The Raft log and the mirror's queue had the same fault.

**Fix.** `pebblecheck.Open` checks that property for all three databases and for checkpoints, in two steps.

1. Before Pebble changes a file, the sequence numbers in the logs must continue those of the manifest and of each other.
   This needs nothing from the writer, so it covers older releases' directories, and a refused database keeps its files.
2. Each batch sets a numbered row and deletes its predecessor's. A gap leaves a second such row, or none numbered 0, whichever file caused it.
   The evidence survives later starts, compactions and snapshots. The rows are outside the members' checksum.

A member with a gap replaces its index, or refuses to start if the group cannot spare it. A mirror refuses to start.

**Cost.** Two small rows in each batch, which a flush drops. A start reads the manifest and the logs two more times, and makes one synced write.

**Limits.** An index of format 1 has only the first step, because release 0.1.0 includes every row in its checksum. The loss of the newest log is no
gap. It gives an earlier, consistent state, which is the case of a disk that was rolled back.

**Alternatives and wrong guesses.** The first step alone looked sufficient. But the manifest records the last sequence number that was assigned, not
the last that was flushed, so a compaction that ends after the switch of logs hides the gap. The second step alone would not protect the first start
after an upgrade, and runs after Pebble has deleted the tables that a damaged manifest omits. The log number in the manifest need not name an existing
file after a recovery.

**Test.** `TestDamageToAnyOlderFileIsCorruption` and `TestChainFindsGapThatCompactionHidesFromManifest` for the two steps, and
`TestIndexWithoutOlderWriteAheadLogIsCorrupt` and `TestQueueWithoutOlderWriteAheadLogIsRefused` for their users.
`TestPowerLossIsNotCorruption` shows the converse.
