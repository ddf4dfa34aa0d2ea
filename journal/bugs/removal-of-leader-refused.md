# The removal of a healthy group's leader was sometimes refused

**Found by** the second independent test of the core, in 2 of about 150 removals.

**How it showed.** `member remove` said that only 1 of 2 voters was reachable.

**Cause.** The command reached the successor 6 ms after its election, before the third member had answered it.

**Fix.** A leader that has just been elected returns an error that the command retries. It also probes the members that it has not heard from.

**Test.** `TestNewLeaderLetsARemovalBeRetriedUntilItHasHeardFromAllMembers`.
