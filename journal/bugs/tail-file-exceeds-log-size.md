# The tail file kept a log directory above its size

**Found by** independent tests of the system's limits and of its storage.

**Symptom.** A directory of `--log-size=16MiB` held up to 19 MiB after large lifecycle documents, and 26 MiB after its tail file had come from the data disk.

**Cause.** The file grew to three times its largest frame, and never shrank on a log node.

**Fix.** The leader [keeps the frames within the limit](../log-backpressure.md). A file grows beyond it only by the size of a frame that finds no room, and is replaced by a copy of its live records once they are few.

**Cost.** Appends wait for that copy, which has at most 16 MiB of records. A single batch can still exceed a small file until the next segment.

**Test.** `TestFileExceedsItsLimitInsteadOfDroppingFramesAndShrinksAgain` in `internal/data/logtail`.
