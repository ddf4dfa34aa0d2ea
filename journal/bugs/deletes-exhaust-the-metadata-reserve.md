# Deletes use up the reserve of a metadata disk (open)

**Found by** an independent test of full disks.

**How it showed.** Other files left 505 MiB on three metadata disks with a reserve of 512 MiB. After about 450,000 deletes, every member exited with ENOSPC, and did not start again.

**Cause.** Pebble preallocates 70 MiB for each write-ahead log of the index, and keeps five or six for recycling. The Raft log adds four of 17 MiB. A member that has committed little since its start has yet to allocate them, and the reserve does not count that.

**Fix.** None has been tried. A reserve of 2% exceeds those files by far on a disk of 50 GB or more.

**Test.** The scenario `deletes_exhaust_metadata_reserve`.
