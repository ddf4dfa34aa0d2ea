# A stale `--meta` entry selected its cluster while the right members were down

**Found by** the independent reproduction of known bugs. It remained after [the first fix](stale-meta-entry.md).

**Symptom.** Two clusters shared a secret, and no cluster ID was configured. While the members of the intended cluster were down, a new gateway or a command used the other one.

**Cause.** Such a list looks like one whose members were replaced, and the client chose that reading.

**Fix.** It no longer guesses. If over half of the entries are silent and no members of the group that answers, the client needs `PHOTOSTORE_CLUSTER_ID`, and says so.

**Cost.** A host without that ID cannot start with a list of which most members were removed. The deployment guide and `photostore dev` set the ID. An exact half passed until [a later fix](half-of-list-selects-other-cluster.md).

**Test.** `TestOnlyTheConfiguredIDAdmitsAGroupWhileMostSeedsAreSilent`.

**Rejected.** Remembering the ID in a file, since gateways and commands have no directory, and a new host has nothing to remember. Always requiring it, which would stop every host that lacks it at the upgrade.
