# The loss of all SSDs costs ten minutes of changes (open)

**Found by** a review of the manual, which called it a limit.

**How it showed.** One SSD of each host held the index and the log directory. Ten seconds after 20 uploads, all SSDs were lost. `restore --accept-loss` returned none of the 20.

**Cause.** A change reached the hard disks only with the next segment, which a quiet cluster wrote every ten minutes.

**Attempt.** Commit 6912428b made a segment due 5 s after a client's change while a log node had its tail file in a log directory. The scenario then returned 20 of 20 uploads.
It was removed after a review, because a lightly loaded cluster would have had 17,000 segments between two checkpoints instead of 144. By calculation:

- If 3 of 12 disks are lost with the index, a day's chain would almost always have a gap, on average 18 minutes after its checkpoint. Today it has one in 48% of the cases.
- Every restore would open those segments one after another, and `log-segments` would cover only 21 minutes.

It also left the deletes of a full cluster at ten minutes.

**Left to try.** Each small segment could replace the previous small one, so that the chain does not grow. Or the data disk could keep a second copy of the tail file, which needs its own reader, space limit and proof of erasure.

**The limit.** The changes of the last seconds cannot be kept, and a rollback of the index and all log directories by less than the witnesses' second cannot be noticed. Take two histories, of which
only one has a last acknowledged delete. If that acknowledgement waited for no hard disk, both leave the same hard disks, and the same SSDs after the loss or the rollback. They need different answers.
An acknowledgement that does wait for the hard disks is what a cluster without `--log-dir` has.

**Test.** The scenario `lost_ssds_lose_recent_changes`.
