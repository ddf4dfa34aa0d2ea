# The mirror inferred what it could have read or recorded

Each of these was a known issue with an expected-failure test.

| Symptom | Fix | Cost | Test |
|---|---|---|---|
| A proxy's page with status 200 and `x-amz-request-id` passed for a write | No header is evidence. Every document needs its root element, and every delete, ACL and tag set is read back | One read for each of those writes | `TestMaintenancePageIsNoSuccess` |
| A write without an answer revived a deleted object | All writes of a key are attempts of one SDK call, so a photostore refuses the earlier one. After such a write, the mirror writes even if the copy is equal | A needless delete marker or PutObjectAcl | `TestLatePutDoesNotUndoItsDelete` |
| The lag dropped an overloaded retry after another error | A retry keeps its oldest time, and stays in the lag until it succeeds | None | `TestLagCoversAnOverloadedRetryAfterAnotherError` |
| A delayed copy stayed public | Every delayed copy becomes private. With ACLs disabled, it is copied onto itself | An object that is copied back needs its ACL again | `TestDelayedCopyIsPrivate` |
| A gap from before format 4 kept a hidden grant | An object without a history counts as changed at the upgrade, unless its copy is newer | One upload, only with ACLs disabled | `TestGapBeforeFormat4RemovesAHiddenGrantOnce` |
| A hold uploaded an old object that a fast clock had dated | The hold stores the next version ID, which follows the log | A promoted or undone version is held too | `TestRestoredDestinationReceivesOnlyNewObjectsDuringTheHold` |
| A corrected clock aged a stopped mirror | A report has only cluster times, and the log index of the last reset that they include | The lag includes up to 1 s for the age of the reading | `TestResetOfTheClusterTimeDoesNotHideTheLag` |

## Rejected

- **A new header with the destination's log index, against late writes.** It needs a field in every command, and refuses the mirror's own quick
  overwrites. Repeating the unanswered write until it is acknowledged needs no new protocol, but uploads deleted bytes.
- **`WrittenIndex` for the hold.** A change of tags renews it, so that would have revived a copy.
- **A log index in every task, scan and failure.** The alert needs seconds, so each would have needed its time as well.

## What remains

Plain S3 has no condition that refuses a creation after a delete, so another store relies on the rechecks. So does a photostore if two writes in a
row get no answer within 50 ms, or across the wrap of the attempt number, which happens every 55 minutes.

`correctMirrorTimes` stays for the entries of format 4, whose replay must give the result of release 0.4.0.
