# `node check-stop --wait` never returned with members of 0.4.0

**Found by** an independent test of [the fix that counts members](check-stop-ignores-members.md), which caused it.

**How it showed.** `check-stop --host H --wait` of the new program waited without end while the members ran 0.4.0.

**Cause.** Such members state no host, so each counts as stopped. The command took the missing labels for those that a new leader has yet to learn.

**Fix.** If a member's probe shows such a release, the command fails at once, and says to upgrade the metadata nodes first or to name the data nodes. The manual's upgrade has that order.

**Cost.** `--host`, `--rack` and `--zone` stay refused until the members are upgraded.

**Test.** `TestRefusalIsPermanentIfTheMembersCannotReportTheirHosts`.

**Rejected.** Approving the stop as before: a host with two members of 0.4.0 and a host without any give the same status. Their addresses do not tell them apart, since a machine may have several.
The releases in the status cannot serve instead of the probes, because a leader of 0.4.0 omits them.
