# finish-restore --report omitted objects after an interruption

**Found by.** The independent test of the recovery tools.

**Symptom.** After SIGINT and a rerun, up to 361 of 1,500 copied objects were in neither run's lines.

**Cause.** A line was written, to a buffer, after the commit that hides the object from the next run.

**Fix.** The line is written without a buffer before that commit, and a failed write ends the run.

**Cost.** One system call for each line. An object can be listed twice. The file is not synced, so a crash of that host can still lose lines.

**Tests.** `TestReportListsEveryObjectAfterAnInterruption` in test/salvage.
