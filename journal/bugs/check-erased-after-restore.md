# `check-erased` passed after a restore while old versions were readable

**Found by** the second independent test of the operator's tools.

**How it showed.** A key was overwritten and another deleted between the backup and the time of the check. After the restore the check passed, and a GET by version ID returned both old contents.

**Cause.** A copied-back version and a repeated delete have a time after the restore, so the versions seemed to be hidden later than they were.

**Fix.** The index records when a restore is both finished and opened. A time between the backup and that end counts as the end, for every stage, and a `--versions-gone` from that span is ignored. A restore in progress is a holder.

That still missed a delete that was repeated after the end, which the index cannot tell from a new one. For such a time the restore is therefore a holder unless `--versions-gone` follows the end,
and every hidden version from before the end counts, whenever it was hidden.

**Cost.** The operator must give a time after the last repeated delete.

**Tests.** `TestErasureCheckCountsFromTheEndOfARestore`, `TestErasureCheckFindsADeleteThatWasRepeatedAfterOpen` and
`TestErasureCheckWithoutVersioningNeedsATimeAfterTheRepeatedDeletes` in `test/salvage`.
