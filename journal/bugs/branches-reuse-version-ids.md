# Two branches of one state reused version IDs

**Found by** a review of [the fix for forced restores](forced-restore-continues-its-lineage.md).

**How it showed.** A backup was taken a day after a lossy restore, and was itself restored twice with `--accept-loss`. Both clusters gave the same IDs to different versions. Two confirmations of one rolled-back state did the same.

**Cause.** A branch began at the greater of its time, counted in 4,096 IDs for each millisecond, and the last ID plus 2^40. That gap equals 3.1 days. Within those days it always won, and it does not depend on the time.

**Fix.** A branch begins exactly at its time if the state's IDs are not ahead of the state's clock, and the present is later than that clock. No branch can have reached that ID, because none assigns four million IDs a second.
Otherwise a clock is wrong, or an earlier release has added its gap. The branch then adds multiples of 2^50, which equals 8.7 years, until it has passed the gap. Its IDs still differ from those of every other branch by their remainder.

**Cost.** None at run time. A confirmation computes its IDs like this only in format 6, as before.

**Rejected.** Adding whole periods in every case is simpler. But a later restore of an older backup would then assign lower IDs than the branch that it replaces, even with right clocks.

**What remains.** Two branches collide if a wrong clock repeats nearly the same time. The window is one millisecond for each 4,096 IDs that the first branch has assigned.

**Test.** `TestBranchesOfOneStateAssignDifferentVersionIDs`.
