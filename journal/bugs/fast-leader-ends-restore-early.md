# One fast reading of the leader's clock ended `restore --until` early

**Found by** a reading of the code for its assumptions about clocks.

**How it showed.** In a test, one reading that was an hour fast ended the replay four seconds before the requested time, without a message.

**Cause.** The search for the cut stopped at the first reading after that time.

**Fix.** Each frame has the time at which the follower received it, which is a third clock. A late reading ends the search only together with a late
frame or a late batch of a client. Otherwise the client and the follower overrule it. Taking the last reading before the time was rejected: a slow leader
would then replay the mistake that the operator wants to take back.

**Limit.** If the follower received the entries only after the requested time, it cannot overrule the leader. From this release on, the reading is a time
that a majority of the members has reached, so that takes a log of release 0.3.0, a group of one member, or several wrong clocks.

**Cost.** None.

**Test.** `TestOneWrongClockDoesNotMoveTheCut`.
