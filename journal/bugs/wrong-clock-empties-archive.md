# A wrong clock on the archive's host deleted its history

**Found by** an independent test of expiry under wrong clocks.

**Symptom.** `backup --follow` ran for 5 s with a clock that was 3 days slow. After the correction it deleted everything from before, and `restore --until` could not return
objects that had been deleted two minutes earlier. A fast clock deleted everything before the newest checkpoint.

**Cause.** That host's clock alone dated the checkpoints and gave the start of the retention period.

**Fix.** Backups, chains and log frames are dated by the cluster time, which is also what `--until` means. A checkpoint records the host's clock beside it, and counts as older
than the retention period only if it is by both. The names of a series with `--keep` use the cluster time too, so a slow clock no longer sorts a new backup among the oldest.

**Options that failed.** The cluster time alone is one clock when a sole metadata node shares its host with the gateway. Refusing dates that decrease along the log lets one date
in the future stop all expiry, and deleted keys would then stay in the archive.

**Cost.** One status request for each backup, and one a minute for an archive. Nothing expires while the cluster does not answer. The manifest has one more field, which
earlier releases ignore.

**Test.** `TestRetentionNeedsTheClusterTimeAndTheHostsClock`.
