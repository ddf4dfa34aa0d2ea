# A leader with half of its CPU time kept its role

**Found by** a run at full size, and repeated by an independent test of the limits.

**How it showed.** The host of the leader withheld half of its CPU time. The median PUT went from 40 to 143 ms, and the leader kept its role for 137 s.

**Cause.** The members compared only median delays. Short pauses leave those nearly unchanged, while a commit passes the leader several times and meets one of them.

**Fix.** Each member measures the share of the time in which it gets no CPU, and the members compare that too. [The design and its measurements](../slow-leader.md#withheld-cpu-time).

**Cost.** 100 more wakeups a second in each member.

**Tests.** `TestStarvedLeaderHandsOverToAMemberWithCPUTime`, `TestStarvedLeaderStaysWithoutABetterMajority`, `TestDelayIncludesAPauseOfTheProcess`, `TestMemberReportsTheCPUTimeThatItsHostWithholds`.
