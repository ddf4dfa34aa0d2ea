# Restarts multiplied the rechecks of a mirror

**Found by** the second independent test of clients and connectors.

**How it showed.** About 540 keys had 5,958 pending rechecks, which delay a fail-over.

**Cause.** Every inherited task counted as interrupted, so each recheck added three more.

**Fix.** A recheck that was not yet due at the start is not taken for interrupted.

**Cost.** None.

**Test.** `TestRestartDoesNotMultiplyPendingRechecks`.
