# Half of `--meta` selected another cluster

**Found by** the independent reproduction of known bugs.

**How it showed.** Two clusters shared a secret, `--meta` named one member of each, and no cluster ID was configured. While the intended member was down, `key create` changed the other cluster.

**Cause.** The [earlier fix](silent-entries-select-other-cluster.md) refused only if over half of the entries were silent and no members. A tie is no evidence for either group.

**Fix.** A tie needs `PHOTOSTORE_CLUSTER_ID` too.

**Cost.** A host without that ID cannot start with a list of which half was removed, such as three former and three current members. The error names both remedies. A list whose majority belongs to another cluster still selects that while the rest is silent, because it looks like one with a removed member.

**Test.** `TestOnlyTheConfiguredIDAdmitsAGroupWhileMostSeedsAreSilent`.
