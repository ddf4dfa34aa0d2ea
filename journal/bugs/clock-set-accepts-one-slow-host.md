# `clock set` accepted the clock of one slow host

**Found by** an independent test of expiry under wrong clocks.

**Symptom.** With one metadata node down, `clock set` on a host that was 10 days slow succeeded, because that host also had one of the two running nodes.
Its next upload was dated early, and a lifecycle rule deleted it. A host that was 9 s fast could also move the time enough to block `undo` for two hours.

**Cause.** The command was compared only with the earlier of the members' readings, and its own time was then taken as it was.

**Fix.** From format 6, it must agree with both readings, and the time that it sets is kept within them.

**Cost.** The command fails while the running nodes disagree.

**Tests.** `TestClockSetNeedsEveryMemberOfTheMajority` and `TestClockSetDoesNotAdoptTheOperatorsSmallError`.
