# The loss of all SSDs cost ten minutes of changes

**Found by** a review of the manual, which called it a limit.

**How it showed.** One SSD of each host held the index and the log directory. Ten seconds after 20 uploads, all SSDs were lost. `restore --accept-loss` returned none of the 20.

**Cause.** A change reached the hard disks only with the next segment, which a quiet cluster wrote every ten minutes.

**Fix.** While a log node has its tail file in a log directory, a client's change makes a segment due 5 s after the previous one. The anchors on the data disks name it about two seconds later.
A cluster without log directories, without changes or without a writable partition keeps the former pace.

**Cost.** Such a cluster writes up to 17,000 small segments a day instead of 144. A restore from a checkpoint of a day ago opens each of them. That time was not measured.

**Rejected.** A second copy of each tail file on the data disk would need its own reader, space limit and proof of erasure, for a gain of about 5 s.

**The limit.** The changes of those last seconds cannot be kept, and a rollback of the index and all log directories by less than the witnesses' second cannot be noticed. Take two histories, of which
only one has a last acknowledged delete. If that acknowledgement waited for no hard disk, both leave the same hard disks, and the same SSDs after the loss or the rollback. They need different answers.
An acknowledgement that does wait for the hard disks is what a cluster without `--log-dir` has.

**Tests.** `TestAcceptedLossFindsTheCheckpointWithoutAnyLogDirectory`, and the scenario `lost_ssds_lose_recent_changes`.
