# A surviving member's copy lacked acknowledged writes

**Found by.** The tests of salvage, and again the independent reproduction of known bugs.

**How it showed.** All members crashed, and two disks were lost. After a restore of the survivor's `backup --allow-stale` copy, an
object whose DELETE had been acknowledged existed again.

**Cause.** A backup held only the applied state. A member that restarts without a majority cannot learn that the end of its log is
committed, and does not apply it.

**Fix.** A stale backup also holds the rest of the member's log, in the file `raft-tail`. A restore applies it before it starts the
lineage, as `member resolve` does.

**Cost.** A write whose client got no answer can take effect, as it always may. An older release restores such a backup without the
tail.

**Alternatives and wrong guesses.** The earlier remedy was a sentence in the manual, to copy the member before stopping it. Applying
the tail on the source would need a second index in its memory.

**Test.** `TestRestoreOfStaleBackupAppliesEndOfLog`.
