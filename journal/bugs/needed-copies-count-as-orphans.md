# `fsck` called needed copies orphans

**Found by** the independent reproduction of known bugs.

**How it showed.** A node joined while collection was off, and then failed. Once collection was on, `fsck` counted the former owners' copies as orphans.

**Cause.** A former owner keeps its copies until every owner has a verified live one and the stripe group is not at risk. `fsck` expected it to delete them at once.

**Fix.** `fsck` applies the data node's condition to the same page of the index, and counts such copies as pending.

**Cost.** None.

**Test.** `TestFormerOwnersCopyIsNoOrphanWhileAnOwnerIsDown`.
