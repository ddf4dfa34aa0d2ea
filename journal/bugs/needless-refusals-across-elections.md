# Writes that had waited for an election got a needless 503

**Found by** the developers, and again by the independent stress test and the test of request histories.

**How it showed.** Across 30 restarts of all processes, 81 writes got "would undo a newer one", although each key had one client and no bucket had changed.

**Cause.** A new leader has no arrival times for its log, and assumed that all of it had arrived just before its first batch. It therefore exempted no
request that had waited for the election. A gateway that has just started knows no log index, so even the bucket's creation conflicts.

**Fix.** The member notes when it last received a log entry, or else when it started. Every request in its log had arrived by then, so the term's clock starts there.
The first attempt counted the messages of reads too, which use the same field, and so exempted nothing.

**Cost.** One reading of the clock for each appended message.

**Restarts.** A write that had waited for the start of the new leader's process was still refused. Each append now stores a reading of the host's monotonic clock,
the identity of that clock and the last entry. A start that finds the same clock and entry dates its log by that reading. It costs one system call and about 50 bytes for each append.

**What remains.** A write whose 250 ms ended before the new leader's last entry, or before its first start after a reboot, can still be refused. Only wall clocks could
date the log across a reboot, and a wrong one would then break I6. The time of the boot is no bound either, because the disk may come from a host that was still running then.

**Failed attempt for reboots.** A build stored the wall clock with each append, and used it when the monotonic clock had changed. The waiting write then succeeded.
But when the stored reading was moved back by 1 s, which equals a clock that gains 1 s across the reboot, a PUT that had been abandoned 500 ms before an acknowledged one overwrote it.
With a right clock it was refused. The member sees the same log, clocks and request in that history as in one where the outage was 1 s longer and the PUT came after the other.

A large write also still gets 503 if the key's tags or ACL change meanwhile. Behind a proxy that change may come from the write's own client, after it has given up,
so the write must not follow it. It cannot precede it either: a reader may have seen the new tags on the old content. The refusal is the only safe answer.

**Failed attempt for tags and ACLs.** On a healthy cluster that rule refuses a copy of 192 MiB whose key is being tagged. Letting such a change wait up to 10 s for the key's
internal uploads saved the copy. But an independent test found that five to seven of eight changes beside a slow or crashed upload then got 503 after seconds, including
those that made the object private. The wait was removed. Waiting only for copies would keep the cause: the wait must count as delay, so any later request that commits first,
through any gateway, refuses the waiting change. Not tried: a queue at the metadata leader that releases the changes in their order of arrival.
It would still keep an object public for as long as a copy onto it takes.

**Second failed attempt for tags and ACLs.** A build committed the overtaken write as if it had preceded the change, with the key's present tags and ACL. The copy of 192 MiB got 200.
But on real processes a client set `scanned=clean`, then read the old object of 3 bytes, and afterwards the new content had that tag. No order of the three requests explains this.

That history has no successful answer. The read puts the copy after the change, so P2 requires the copy to reset the tags. The gateway receives the same bytes
if the copy's client has given up behind a proxy and has made that change itself, and then I6 forbids the reset. Without such a read a success would be legal, but reads leave no trace.
Each read of such a key would have to commit one first, which was not built.

**Tests.** `TestWriteThatWaitedForAnElectionFollowsTheEarlierOnes`, `TestWriteThatWaitedForARestartOfAllMembersSucceeds` and `TestAppendTimeRequiresTheSameClockAndLastEntry`.
`TestKnownBugWriteThatWaitedForARebootOfAllMembersSucceeds` and `TestKnownBugDelayedWriteSucceedsAfterAChangeOfTags` show what remains.

**Format 1.** A gateway that was paused refused every write that had waited, because that index has no known index for each command. The whole batch now carries
the lowest one of its commands, and a conflict is final only for those that waited for the pause. That index compares hash slots, so the delete of another key can still cause one, rarely.
The test is `TestPausedGatewayRefusesOnlyAConflictingWriteInFormat1`.

Parts of this fix are superseded: see [the attempt rule](../attempt-rule.md).
