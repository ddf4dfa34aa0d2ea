# A repeated restore hung without output

**Found by** an independent test of the operator's tools.

**How it showed.** The first member ran on an old copy of its disk, and a restore was interrupted after it had staged the index. The next `photostore restore` printed nothing for over two minutes in some runs.

**Cause.** The member's maintenance discards a staged directory once a read barrier shows that it has caught up. It held the directory's mutex during that barrier, which takes about a second without a leader, and began again at once. The restore polls that mutex.

**Fix.** The barrier runs without the mutex. The check that nothing uses the directory still runs under it.

**Cost.** None.

**Test.** `TestStagedDirectoryStaysUnlockedWithoutALeader`.
