# A repeated restore copied no upload back

**Found by** the second independent test of the operator's tools.

**How it showed.** An operator restored an archive, which then stored the restored index, and restored it again before `finish-restore`. Every upload that the first restore had lost got the outcome `older`. The second `restore` printed the time of the first, so the operator would have repeated too few revocations.

**Cause.** Salvage, the copy back and the printed time used only the last restore point, which claims that the index has every write up to its time.

**Fix.** The index counts the unfinished restores that a new one continues. Each upload is judged by the point of the lineage in which it was written, and `restore` prints the oldest time.
If clients were admitted in between, an earlier upload to a missing key is `absent`. An unfinished `restore --until` stays a rollback.

**Alternatives.** Keeping only the first point is wrong once clients have written in between: their later uploads would be `changed`, and their deletes would be undone.

**Cost.** Two fields in the settings. A backup of format 3 does not record an interrupted restore.

**Test.** `TestRestoreOfAnUnfinishedRestoreCopiesItsUploadsBack`, `TestRestoreOfAnOpenedRestoreKeepsItsClientsChanges` and `TestRestoreOfAnUnfinishedRollbackCopiesNothingBack` in `test/salvage`.
