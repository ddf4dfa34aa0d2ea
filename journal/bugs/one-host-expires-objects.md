# One host's clock made lifecycle rules destroy new objects

**Found by** the independent test with real clients. The case after a stop was known from [a reading](../delayed-mutations.md#a-slow-clock).

**How it showed.** A host with the leader and a gateway was 40 days fast for 18 s, and a rule of 30 days destroyed 20 of 20 new objects. With a slow
clock, the objects that it wrote were destroyed once it was corrected. After a stop of D days, a gateway that was less than D days slow was believed too.

**Cause.** The leader's clock and the last writer's counted as independent witnesses, although roles may share a host.

**Fix.** The leader reads every voter's clock once a second. Rules use a time that a majority has reached, and from format 4 on no timestamp is below
a time that a majority has not passed. With all three members those are the median. With two that disagree, each bound errs towards keeping objects.
After a stop of over a minute, the leader takes no change of objects until it has advanced those times.
Taking the later of the leader's and the gateway's clock was rejected: one fast leader would date every object in the future.

**Cost.** One small call to each member every second.

**Tests.** `TestOnlyAClientsChangeAfterAStopWaitsForTheClock`,
`TestMinorityOfWrongClocksCannotAgeAnObject`, `TestTimestampTakesTheLaterOfTwoMembersClocks` and `TestSlowGatewayIsNotBelievedAfterALongStop`.

**A group of one member** has no second opinion, so a wrong clock that a gateway shared still expired objects at once. To those two processes it looks like a stop of
that length. Its time for rules now gains at most 10% on the monotonic clock, so a clock that is fast for an hour ages an object by six minutes.
The cost is that rules are late after a real stop, for ten times its length. The data nodes' clocks were rejected as votes, because they often share that host.
The test is `TestFastClockOfASingleMemberExpiresNoNewObject`.
