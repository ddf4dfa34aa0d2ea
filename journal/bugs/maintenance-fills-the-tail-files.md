# On full disks the leader filled the tail files by itself

**Found by** an independent test of the core under faults.

**How it showed.** Another program had filled three data disks without `--log-dir`. After some idle minutes no frame could be stored, not even for an election.
The errors called the running nodes silent. After a restart of the members the status said that deletes work.

**Cause.** While a disk is full, one batch of maintenance passed every 5 s without a bound. The errors counted any failed call as silence.
The status took the state of a file from its answers, and a new leader gets none from a file that refuses its first frame.

**Fix.** Maintenance stops at fifteen sixteenths of the files that cannot grow, if the write quorum needs them. A refusal for space makes the log count as full, and the error names the full disks.
The status says that deletes work only while the leader's own check admits commits, and otherwise quotes its refusal.

**Cost.** On a file system without a free byte, the collection stops after half as many batches. An operator's commands and elections can still use up the rest.
Members that restart after that cannot begin an epoch, and their error still calls the full nodes silent.

**Tests.** `TestMaintenanceLeavesRoomInTailFilesThatCannotGrow` and `TestTailFilesThatRefuseFramesCountAsFullAndNotAsSilent` in `internal/meta/commit`,
and `TestStatusSaysThatDeletesWorkOnlyIfTheLeaderTakesCommits` in `internal/meta/controller`.
