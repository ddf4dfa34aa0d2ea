# After a kill during its start, a member called its intact index corrupt

**Found by.** The independent test of the fixes to the metadata group.

**Symptom.** A member was killed after Pebble had flushed the replayed log, and before it had created the next. After the next start, `member verify`
made it discard its index, and a backup from it failed. Release 0.3.0 had only the failed backup.

**Cause.** With no log to replay, Pebble writes no manifest at its start. Until its first flush, a checkpoint then copies none of the old manifest's bytes.

**Fix.** `pebblecheck.Open` flushes if Pebble has not, which opens a manifest. The memtable is empty, so no table is written.

**Cost.** One more log and manifest record at such a start.

**Failed attempt.** A flush at every start added a last manifest record whose loss is harmless, and `TestDamageToAnyOlderFileIsCorruption` requires that it is noticed.

**Test.** `TestCheckpointOpensAfterAStartWithoutWriteAheadLog` in internal/base/pebblecheck.
