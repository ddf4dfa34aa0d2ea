# `member add` let lifecycle rules use the clock of the former sole member

**Found by** an independent test of expiry under wrong clocks.

**Symptom.** The host of a sole metadata node and its gateway was a year fast. Adding a second node expired 100 of 100 new objects under a rule of 30 days.

**Cause.** The leader paired the new number of voters with its last poll of their clocks, which had one reading. The index also dropped the age limits of the sole voter
at that moment, although they protect the uploads from before a correction of its clock.

**Fix.** A poll carries the number of voters that it asked. From format 6, the sole voter's limits become limits of the group, and one more covers all that it has dated.
Each ends when it is within 15 minutes of the members' clocks.

**Cost.** Objects whose expiry was late under the sole voter stay late by that time, and no longer catch up.

**Tests.** `TestClockIsSingleUntilAPollHasReadASecondVoter` and `TestSecondMemberKeepsTheAgesOfASlowSoleMember`.
