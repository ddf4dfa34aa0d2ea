# `collection off` failed while a restarted group waited for its data nodes

**Found by** the independent test of recent fixes.

**How it showed.** After a stop of all nodes and a start of the metadata nodes alone, the command failed. Collection was on when the data nodes started.

**Cause.** [The earlier fix](collection-off-needs-data-nodes.md) exempted it from the witness, but not from the check for a rollback.

**Failed attempt.** An operator's batch that only turned collection off skipped that check, on the guess that it is right for any log.
The next independent test disproved the guess. On rolled-back disks the entry counts as a client write, so a member no longer discarded its old index:
it fenced two members that had returned to their newer disks, and `member history` showed both branches as equally new.
Also, `collection off --json` printed nothing in that state. An outage is worse than a refusal, so the change was reverted.

**Still open.** If no metadata disk has been rolled back, run `member confirm` and then `collection off`.
A fix must keep the request out of an unconfirmed log, for example by a flag of the data nodes.

**Test.** `TestKnownBugCollectionOffIsRefusedWhileTheRestartedGroupWaits`, which also checks that workaround.
