# One unreadable page kept an upload log out of service

**Found by** the developers, as a cost of keeping a file that may hide a last copy.

**How it showed.** After a start with one unreadable page in the log, uploads went to the hard disk and `check-erased` failed. No restart changed that, even after the repair.

**Cause.** The reconciler [proves that no hidden record is needed](unreadable-page-counted-as-erased.md) once every partition has all its copies. Only the segments used that proof.

**Fix.** The proof also releases the files of the log whose scan has failed. The log removes them, and takes writes again. A failure to open or sync a file still lasts until a restart.

**Cost.** None.

**Test.** `TestUploadLogWithAnUnreadablePageServesOnceItsRecordsAreDiscarded` in `internal/data/blobstore`.
