# What failed only while an upgraded cluster still had format 4

An upgrade can be held at format 4 for days, but the new features had been tested only in format 5. A run of the manual's commands during a hold found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A request that a proxy had held undid its client's later one, which 0.4.0 refuses | The attempt rule needs format 5, and the leader's table of dates was deleted | That table and its messages serve format 4. The gateway derives them from the same description of an attempt | `TestDelayedRequestUndoesNoLaterOneDuringAnUpgrade` |
| `restore --until` said that the archive "ends at 21:20:25, before --until 21:20:15". After the upgrade, the same cut would have included every entry of format 4 | A new leader gives each entry of format 4 a stamp without a time. Two readers took that for the year 1970 | Such a stamp counts as absent | `TestClocksOfFormat4SelectThePrefixDuringAnUpgrade`, `TestBatchTimeIsTheStampOnlyIfThatHasATime` |
| On empty members, `restore --until` printed "Restored the exact index", had restored the end of the archive with a new lineage, and then failed | It ignored that a backup of format 4 allows no exact restore | The members stay empty, and the error names `--accept-loss` | `TestRestoreUntilATimeOfFormat4NamesItsFlagAndChangesNothing` |
| After a return to 0.4.0, a mirror would have continued its comparison from the wrong key. This one was found by reading | The queue stored a continuation token in the field that 0.4.0 reads as a key | The token has its own field | `TestScanCursorStoresNoTokenAsAKey` |
