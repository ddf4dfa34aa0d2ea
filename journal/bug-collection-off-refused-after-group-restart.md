# `collection off` failed while a restarted group waited for its data nodes

**Found by** the independent test of recent fixes.

**How it showed.** After a stop of all nodes and a start of the metadata nodes alone, the command failed. Collection was on when the data nodes started.

**Cause.** [The earlier fix](bug-collection-off-needs-data-nodes.md) exempted it from the witness, but not from the check for a rollback.

**Fix.** An operator's batch that only turns collection off skips that check, and confirms no term. It is right for a rolled-back log too.
A command whose change is committed now succeeds even if it cannot print the settings afterwards, and says so.

**Cost.** In that state the command first waits for the status to time out.

**Test.** `TestCollectionIsTurnedOffWhileTheRestartedGroupWaitsForDataNodes`.
