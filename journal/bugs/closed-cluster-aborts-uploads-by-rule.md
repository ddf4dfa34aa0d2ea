# A lifecycle rule aborted uploads in a closed cluster

**Found by** the independent test of the operator's tools, from reading.

**How it showed.** After a restore and before `open`, a rule's `AbortIncompleteMultipartUpload` removed unfinished uploads. The manual says that no rule runs then, because the backup may have a rule that was removed later.

**Cause.** The leader's planner skipped only the scan of versions. The scan of uploads evaluated the rules together with the idle timeout.

**Fix.** While the cluster is closed, that scan ignores the rules. The idle timeout still applies. No command changes its effect.

**Test.** `TestClosedIndexAbortsNoUploadByRule` in `internal/meta/index`.
