# A maintenance delayed the repair of last copies

**Found by** an independent test of the storage nodes.

**Symptom.** During the maintenance of a rack, a disk in another rack was replaced and repaired, and then its node crashed. Its partitions kept one copy for the repair
delay, or for the whole maintenance.

**Cause.** `listLastCopyRepairs` took any failed holder as proof that a repair had begun. A former owner stays a holder for as long as an owner is down, so the replaced
disk still counted after its repair had ended.

**Fix.** A failed holder counts only while it still has a position among the owners, or while a second copy is being made. That also holds for the slots of a stripe group.

**Cost.** None.

**Test.** `TestFinishedRepairOfAFormerOwnerDoesNotDelayThatOfALastCopy`.

**Rejected.** Releasing former owners while an owner is down. That would weaken the rule by which copies are deleted.
