# An acknowledged If-Match PUT stayed behind, also with --keys

**Found by.** The independent test of the fixes to the recovery tools.

**Symptom.** A client wrote A and B, deleted version B, and wrote C with `If-Match` A. After a restore B was current, and no option copied C.

**Cause.** The disks lack the delete, so the copy back took C for the loser of a race with B.

**Fix.** The gateway [records that the condition held](impossible-condition-copied-back.md). A race is then possible only if B was stored less than a
minute before C. Otherwise C is copied. The gateway also records when a delete last made A current, and C is copied if that followed B.
Failing both, C stays and the command says that it may have been refused. `--keys`
copies it, unless B has the same `If-Match`.

**Cost.** `--keys` can copy the loser of a race with an unconditional write, if its gateway crashed before it recorded the refusal.

**Tests.** `TestRestoreKeepsTheUpdateThatFollowedAReturnToAnEarlierVersion` in test/salvage, and `TestPlanCopies` and
`TestUpdateOfAVersionThatWasPromotedAfterThePreviousUploadIsCopied` in internal/ops/salvage.
