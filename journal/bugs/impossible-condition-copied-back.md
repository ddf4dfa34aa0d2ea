# An unanswered PUT whose condition had never held replaced the object

**Found by.** The independent test of the fixes to the recovery tools. Release 0.3.0 did not have it.

**Symptom.** A gateway crashed before it answered a PUT with `If-None-Match: *` for an existing key. After a restore, that upload was current.

**Cause.** The copy back took a missing failure record for a satisfied condition. On the disks, this upload looked like an acknowledged one that had followed a
DELETE.

**Fix.** From format 4 on, the gateway evaluates the condition with a linearizable read before it stores the last blob, and records in the descriptor that
it held. A PUT that fails this check stores no last blob. A completion continues without the record, because its repetition succeeds whatever the
condition. The copy back trusts only that record, and otherwise evaluates the condition on the versions that remain.

**Cost.** One read of the index for each conditional write. Most refusals save two writes to the disks.

**Alternatives.** Inferring a DELETE from the collected bytes of the former version fails during the grace period.

**What remains.** If two conditional writes race, and the loser's gateway crashes before it records the refusal, the disks do not show which one won.

**Tests.** `TestUploadWithAnUnsatisfiedConditionReachesNoDisk` in internal/gateway/objects, and `TestPlanCopies` in internal/ops/salvage.
