# A removed member that started after a restore stopped the gateways

**Found by** an independent test that followed the manual.

**Symptom.** A member was replaced, and stayed in `--meta`. After an exact restore, its host started with the old disk. Every request then got 503 with "--meta names two metadata groups" until the gateways restarted.
The status said that the metadata nodes had no leader.

**Cause.** An exact restore creates a new Raft group in the same lineage. A client took every other group for a conflict, unless that had an earlier lineage. The status command was such a client.

**Fix.** A member's report names the groups that its own continues, and a client ignores an entry of one of those. A client of the former group still refuses.

**Cost.** A report of a restored group grows by nine bytes for each restore, up to 64 of them. A member of release 0.5.0 does not send the list.

**Test.** `TestOnlyTheLaterGroupOfAnExactRestoreIgnoresTheOther`.
