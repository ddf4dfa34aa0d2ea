# A dry run of a restore never ended under load

**Found by** an independent test of the operator's tools.

**How it showed.** Beside 1,000 uploads a second and the smallest `--log-size`, `restore --dry-run` built the index again and again until the load stopped.

**Cause.** It read the end of the log, downloaded the checkpoint, and only then read the frames up to that end. The tail files had overwritten them meanwhile. It took that for a gap, discarded its index, and repeated the same steps with a later end.

**Fix.** If entries are missing before the log is sealed, `rebuild.openLog` asks for the newest segment, and takes them from the segments. The index stays. The last entry to reach does not move,
so the loop ends with the first segment that holds it, at any rate of writes. The replay stops at that entry and checks its term.

**Cost.** One more search for the end before a real gap is reported. A dry run still starts again if the cluster releases the checkpoint that it is reading, and collects its blobs or segments.

**Test.** `TestDryRunBuildsOneIndexAlthoughItsFramesAreOverwrittenMeanwhile` writes one and a half tail files between the download and the replay.

**Options that failed.** None was built. Reading the end again before each replay would chase a moving target, and leaves the same race in the walk along the segments.
