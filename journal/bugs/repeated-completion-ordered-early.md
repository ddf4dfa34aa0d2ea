# A completion was ordered at the time of its failed first attempt

**Found by.** The independent test of the fixes to the recovery tools.

**Symptom.** A completion got 503, a PUT of the key succeeded, and then the repeated completion did. After a restore the PUT was current.

**Cause.** Of the completions without a failure record, salvage kept the earliest.

**Fix.** It keeps the latest. The repetition of a committed completion stores no blob, so the commit followed the start of the last one that did.

**Cost.** None.

**Tests.** `TestCompletionSelectsThePartsThatHaveItsEntityTag` in internal/ops/salvage, which had expected the earliest.
