# A member with a corrupt log exited before the others had elected a leader

**Found by** the second independent test of the core, as a lead.

**How it showed.** After a power loss of the site the election took 3.5 s. A member with a corrupt log had exited by then, and needed another start.

**Cause.** It waited 3 s for a leader to confirm an intact majority, and then tried to open files that it knew to be damaged.

**Fix.** If the check of the files fails, the member waits without a timeout. It discards its state under the same condition as before.
A member that has only a `CORRUPT` marker still tries its state after 3 s, because the group may need its vote.

**Cost.** A member that will never have that majority, such as the only one, stays running instead of exiting. It is not ready, and logs the cause and the remedy every 4 s.

**Test.** `TestMemberWithCorruptLogWaitsForALateElection`.
