# New SSDs blocked the start of a cleanly stopped cluster

**Found by** an independent test of the operator's tools.

**How it showed.** Every process was stopped with SIGTERM, and the log directories of two of three hosts were emptied, as instance storage is at each stop. After the start, every request got status 503, and the error called running nodes silent.

**Cause.** A cold start needs the tail files of a seal quorum. Those were only on the SSDs, and a new file has another ID, because it knows neither the promises nor the frames of the former one.

**Fix.** A clean stop copies the tail's state and live frames to `tail.stopped` on the data disk. A start that finds no tail file in its log directory continues with that copy, as after an evacuation, so the former SSD's file can never answer again.
Every other start removes the copy before the tail takes a record. A start with a failed or unmounted SSD leaves it, because its tail takes none. The frames survive too, so a restore after such a stop is exact.

**Cost.** A clean stop writes the live frames to the hard disk, which are at most 256 MiB and usually a few MiB. The copy needs format 6, because release 0.5.0 would not remove it.
A node whose data disk returns to a stopped state, and whose SSD is lost too, now counts as rolled back and no longer as replaced. So does one whose data disk was read-only at its start, if it then crashes and loses its SSD.

**Rejected.** Moving the file to the data disk at each stop needs no new name. But a rollback of that disk alone would then outrank the newer file on the SSD.

**What remains.** After a crash, the lost SSDs may have held the only proof of a rollback, so the cold start still waits for `member confirm`. Its error now says which nodes run on a new tail file.

**Tests.** `TestClusterStartsWithNewSSDsAfterACleanStop`, `TestColdStartCallsNoRunningNodeSilent`, `TestTailSurvivesTheReplacementOfItsSSDOnlyAfterACleanStop` and `TestTailOnTheSSDOutranksTheCopyOfAnEarlierStop`.
