# fsck reported faults when it could not connect

**Found by.** The independent test of the operator's commands.

**Symptom.** With a wrong secret, the exit status was 1, which means that the audit found faults.

**Cause.** Only the errors of the audit itself had status 2.

**Fix.** A failure to connect or to write the report has status 2 too.

**Cost.** None.

**Tests.** `TestFsckWithAnotherSecretExitsWithStatus2` in test/salvage.
