# The copy back took its own version for a client's write

**Found by.** The independent test of the recovery tools.

**Symptom.** A second run reported `changed` in a closed cluster, and the key kept outdated content. The same blocked a newer upload from a late disk.

**Cause.** Every version with an ID above the backup's counted as a client's.

**Fix.** The copy back writes a receipt for each version that it creates, with the time of the upload. A later upload follows that version, and an
earlier one stays as `older`.

**Cost.** Two more rows for each copied upload. A version that release 0.3.0 has copied back has no receipt, and still counts as a client's.

**Alternatives.** Shared blobs do not identify it: the salvaged version is removed afterwards, and a client's copy onto itself shares them too.

**Tests.** `TestLateDiskLeavesEachKeyWithItsNewestUpload` in test/salvage.
