# A refused `init` was missing from the admin log

**Found by.** The independent test of the operator's tools.

**How it showed.** `init` against an existing cluster left no `admin action` line.

**Cause.** Only the end of a successful call logged.

**Fix.** The handler logs every outcome.

**Test.** `TestRefusedCommandsChangeNothingAndAreLogged`.
