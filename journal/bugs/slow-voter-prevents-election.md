# With one slow voter, no leader was elected

**Found by.** The independent test of the core. Release 0.3.0 has the bug too.

**Symptom.** Each sync of one follower took 1.1 s, and the leader of three members was killed. No PUT succeeded in 40 s.

**Cause.** A candidacy had a fixed 0.6 s. A voter syncs its vote before it answers, so each vote arrived after the next candidacy had drawn a new term.

**Fix.** The timeout doubles with each candidacy, up to 9.6 s, until the member applies an entry of the current term. In the tester's case, writes resume after about 14 s.

**Failed attempt.** A reset at the first message of a leader. With syncs of 2 s the slow member won, transferred leadership at once because of its disk,
and was again too slow to vote for its successor, in a loop.

**Cost.** After candidacies that fail for other reasons, such as lost messages, the next one starts later. The first one is as quick as before.

**Test.** `TestLeaderIsElectedWithASlowVoter` in internal/meta/consensus/replica, with syncs of 1.1, 2 and 4 s.
