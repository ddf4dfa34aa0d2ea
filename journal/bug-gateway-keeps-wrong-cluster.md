# A gateway that started before its members kept using another cluster

**Found by.** The independent test of the fixes to the metadata group.

**How it showed.** `--meta` had three members and one address of another cluster with the same secret and access key. The gateway started
while the three were down. After they had returned, it still gave 404 for their objects and wrote to the other cluster.

**Cause.** The [probe of the entries](bug-stale-meta-entry.md) ran once, and took silence for agreement.

**Fix.** A client that knows no cluster yet uses a group only if most entries belong to it, or the list has all of its members. A sole member
does not count as that beside silent entries. Otherwise it refuses, and names those entries. A gateway also repeats the probes until most entries
belong to its group, and rejects that group if one answers for another.

**Cost.** Once half of the entries of `--meta` have been replaced, the list must be updated before a gateway, a new data node or a command starts.
Running processes, and data nodes whose disk has joined, are not affected.

**Alternatives and wrong guesses.** The repeated probes came first, but the wrong cluster was used until a silent entry answered. Always requiring a
majority of the entries broke `member add` and `member list` with a list that also had the future or the former members. A list with every
member of another cluster means that cluster, as far as a client can know.

**Test.** `TestStaleSeedSelectsNoGroupWhileTheOthersAreDown`, `TestGroupIsRefusedOnceSilentSeedsAnswerForAnother`.
