# A restore dropped user metadata whose names begin with salvage-

**Found by.** The independent test of the operator's commands, by reading.

**Symptom.** An upload with `salvage-title` returned without it.

**Cause.** Salvage removed every such name, so that a client could not forge its own.

**Fix.** It renames them to `salvage-user-NAME`, and the copy back renames them again. The public ACL of a copied version is now read from its
receipt, since the metadata can be the client's.

**Cost.** None.

**Tests.** `TestClientsOwnSalvageMetadataReturnsAndHasNoEffect` in test/salvage.
