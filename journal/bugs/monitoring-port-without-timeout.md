# The monitoring port kept incomplete requests for ever

**Found by** the independent test of access control and bad input.

**How it showed.** A connection whose request body never arrived stayed open for the whole test of 150 s.

**Cause.** Only the header had a timeout.

**Fix.** A request must arrive within 10 s, and its response must leave within a minute, plus the duration of a profile.

**Cost.** None.

**Tests.** `TestConnectionWithAMissingBodyIsClosed`.
