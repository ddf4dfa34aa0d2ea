# `status` said "start them again" of members that ran with a corrupt index

**Found by** the independent test of the fixes.

**How it showed.** Two of three members could not open their files, and waited for an intact majority. `status` said that they did not answer, and advised a start, which changes nothing.

**Cause.** Such a member refuses probes, and the command took every error for silence. The member also closed its port for one second in four.

**Fix.** `status` recognizes the refusal, and advises a restore. Without a leader, the member listens again at once.

**Test.** `TestStatusNamesMembersThatRunWithACorruptIndex`.
