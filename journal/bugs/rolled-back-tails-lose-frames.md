# Log nodes that were rolled back in turn lost the frames

**Found by** an independent test of the commit path.

**How it showed.** Three data nodes were restarted on older copies of their disks, one at a time and with `SAFE` in between. Every blob was repaired, and the status said that a restore would be exact. The restore reported a gap.

**Cause.** Only a segment replaces a lost copy of a frame. One was due while a log node was down, or once it had another tail file. A rolled-back file keeps its ID, and no partition takes a segment while one of three nodes is down.

**Fix.** [The audit](../recoverability-audit.md) counts the copies of each entry whenever a file is opened again. With less than a write quorum, a segment is due, and the status is `DEGRADED` until a frame names it.

**Cost.** Four calls a second to each log node, which touch no disk.

**Tests.** `TestIndexIsRestorableAfterEachRollback` and `TestFrameAuditFindsTheCopiesThatARollbackHasLost`.
