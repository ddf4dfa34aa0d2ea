# A failover waited for a member that was behind

**Found by.** An independent test at scale, where writes failed for 25 s, and a zone's power loss [on separate machines](../time-of-a-fleet.md#a-zone-fails-at-227000s).

**Symptom.** The leader died soon after a follower had returned. All requests failed until that follower had appended its backlog, at about as many bytes a second as it applied.

**Causes.**

1. With 1 MiB in flight, the follower took one round trip, one sync and several wakeups for each MiB, while both machines were mostly idle.
2. It decoded every entry before the acknowledgement, only to record the keys for quorum reads.
3. Elections and handovers compared only logs. A member with a complete log and a long apply backlog could win, and then answered nothing until it had applied all of it.
   We found this by reading. It would explain the leader at full size that was confirmed only after 3.9 s, but that run was not repeated.

**Fix.** A voter without which nothing commits gets messages of 8 MiB. An entry that is 256 or more behind the leader's commit index counts as a change to every key, and is not decoded.
A voter whose apply lags by 0.2 s campaigns last, and is the last choice for a handover. If a restarted one wins all the same, because its log is the longest, it hands over at once.
[The catch-up window](../catch-up-window.md#a-member-that-every-commit-needs) has the measurements.

**Cost.** If the lagging voter must win, the election takes up to one tick longer for each member. The leader reads 8 MiB under its lock while no commit can pass anyway.

**Still open.** Raft commits only on a majority with the whole log, so the outage still grows with the backlog. A lagging winner that has not restarted keeps its role, because its successor could not inherit
the confirmation of the log, and a cold start can block while one of two zones is down.

**Tests.** `catch_up_test.go` and `apply_lag_test.go` in internal/meta/consensus/replica. `TestKnownBugFailoverWaitsForTheLogOfANeededMember` shows what remains.
