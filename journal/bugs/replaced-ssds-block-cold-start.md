# New SSDs blocked the start of a cleanly stopped cluster

**Found by** an independent test of the operator's tools.

**How it showed.** Every process was stopped with SIGTERM, and the log directories of two of three hosts were emptied, as instance storage is at each stop. After the start, every request got status 503, and the error called running nodes silent.

**Cause.** A cold start needs the tail files of a seal quorum. Those were only on the SSDs, and a new file has another ID, because it knows neither the promises nor the frames of the former one.

**Fix.** A clean stop copies the tail's state and live frames to `tail.stopped` on the data disk. A start that finds no tail file in its log directory continues with that copy, as after an evacuation, so the former SSD's file can never answer again.
Every other start removes the copy before the tail takes a record. A start with a failed SSD leaves it, because its tail takes none. The frames survive too, so a restore after such a stop is exact.

**Cost.** A clean stop writes the live frames to the hard disk, which are at most 256 MiB and usually a few MiB. The copy needs format 6, because release 0.5.0 would not remove it.
A node whose data disk returns to a stopped state, and whose SSD is lost too, now counts as rolled back and no longer as replaced. So does one whose data disk was read-only at its start, if it then crashes and loses its SSD.

**Rejected.** Moving the file to the data disk at each stop needs no new name. But a rollback of that disk alone would then outrank the newer file on the SSD.

**What remains.** After a crash, the lost SSDs may have held the only proof of a rollback, so the cold start still waits for `member confirm`. Its error now says which nodes run on a new tail file.

**Tests.** `TestClusterStartsWithNewSSDsAfterACleanStop`, `TestColdStartCallsNoRunningNodeSilent`, `TestTailSurvivesTheReplacementOfItsSSDOnlyAfterACleanStop` and `TestTailOnTheSSDOutranksTheCopyOfAnEarlierStop`.

## An SSD that returned after one start without it

**Found by** an independent test of that fix.

**How it showed.** A cleanly stopped cluster started once with empty mount points, stopped cleanly, and started with its SSDs mounted. Every request got 503 until `member confirm`. After a loss of the metadata disks, `restore --accept-loss` revived a deleted object.

**Cause.** The first start adopted the copy, which outranks the SSD's file. The last start saw that the log directory had a file, and removed the current copy. The outranked file then got a new ID.

**Fix.** A start also adopts the copy if the data disk's marker outranks the file in the log directory. Such a file is older than the data disk, so it is no evidence of that disk's rollback.

**Cost.** A start that finds an outranked file reads it once more. An empty mount point looks like a new SSD, so the node uses it as one. If it crashes then, its tail is in the directory that the next mount hides.

**Rejected.** Keeping an adopted copy on the data disk until the next start would survive that crash, but nodes on instance storage would never use their SSDs for the tail.

**Test.** `TestTailSurvivesStartsWithAnUnmountedSSD`.
