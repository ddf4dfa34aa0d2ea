# One old disk of a removed member fenced a healthy group

**Found by** the independent test of the core. Release 0.3.0 has it too.

**How it showed.** A group grew from one member, and that member was removed. It restarted on a snapshot from when it was the sole voter.
A gateway started with it and the three current members in `--meta`, and all three fenced themselves.

**Cause.** The old node elected itself, and no member contacted it. The gateway took its first state from it, with the
[witness of an unconfirmed term](unconfirmed-witness-fences-newer-disks.md), and presented that to the members.

**Fix.** A starting client already probes the entries that its first state does not list. If one of them leads the same group with a newer member list,
the client rejects that state and asks another entry. The outcome is that of a start in which a current member answers first.

**Cost.** One more probe, only while the group has two leaders.

**Still open.** A gateway whose `--meta` lacks the current leader, or that starts during an election, can still adopt that witness. That is the linked issue.

**Test.** `TestFirstStateComesFromTheLeaderWithTheNewerMemberList`.
