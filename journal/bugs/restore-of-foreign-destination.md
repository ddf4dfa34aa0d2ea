# The mirror did not notice the restore of another kind of store

**Found by** a review of the manual, which called it a limit.

**Symptom.** After such a destination returned to a backup, overwritten objects stayed stale, and deleted ones stayed present, without end.

**Cause.** Only a photostore reports its lineage. The check of each minute looked for two sampled objects, and only for their absence.

**Fix.** A restore undoes the newest writes, so the mirror remembers the last key of every two seconds, and compares those again in each check. A copy that is missing, older, public again or present after its delete starts a scan.

**Cost.** Up to about 100 reads a minute for each bucket at such a store, and a small row in each write of the queue.

**Test.** `TestRestoreOfAForeignDestinationIsRepaired`.

**Rejected.** A periodic scan, which takes several requests for every object and finds a restore only days later. A counter in an object of the bucket, which applications would see after a fail-over.

**What remains.** The name of a deleted key is kept only in memory, because the queue must erase it. So a restore goes unnoticed if it reverts only deletes from before a restart of the mirror, or only tags.
