# One corrupt block made a member exit after every start

**Found by.** The independent test of the metadata group.

**How it showed.** With one flipped byte in a table of a stopped follower, the member exited within 3 s of each start, and was never
replaced.

**Cause.** Pebble ends the process at a corrupt block, and the next process knew nothing of it. Only a member that stayed up until a
verification could be told to discard its index.

**Fix.** The process leaves a marker file beside the table, or in the index's directory if a corrupt file fails the start. The next
process opens nothing at first. It waits for the leader's probe and reads the member list. If the intact members are a majority, it
empties its directory and rejoins as a learner. Otherwise it starts on its state as before.

**Cost.** One exit, and up to 3 s more for the next start if the group has no leader.

**Alternatives and wrong guesses.** Continuing after the corrupt block would not help if the start itself reads it. Discarding at once
could destroy the only copy.

**Test.** `TestMemberThatExitsAtCorruptFileHealsAtNextStart`.
