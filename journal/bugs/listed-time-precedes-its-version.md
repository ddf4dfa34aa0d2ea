# An undo to a version's listed time removed that version

**Found by** an independent test that recreated public reports about other stores.

**How it showed.** `undo --to` the `LastModified` of the last good version hid that version too, and exited with 0. `restore --until` had the same fault.

**Cause.** Listings [have whole seconds](s3-document-values.md), so the listed time precedes the write.

**Fix.** Given a whole second in which a selected object was uploaded, both commands change nothing, and print the two times that say what is meant. `undo` searches the versions, and `restore --until` the archived log, which also has the destroyed ones.
A delete in that second is not ambiguous, and is taken back.

**Rejected.** Taking the end of the second would silently keep the first second of a mistake that began at a round time, as a scheduled job does.

**Cost.** With a whole second, `undo` lists the selection twice, and `restore --until` reads the log once more. In a busy bucket, most whole seconds are refused.

**Still open.** `aws s3 sync` uploads a file once more if it was written in the second of its upload. With whole seconds in the listing, that file cannot be told from one that was rewritten later in that second.
Rounding up would omit the latter for good, which is worse than a repeated upload. Milliseconds in the listing made another client download every object on every run.

**Tests.** `TestUndoRefusesTheListedTimeOfAVersion`, `TestRestoreUntilRefusesTheListedTimeOfADestroyedVersion`.
