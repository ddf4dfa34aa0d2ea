# `collection off` failed while all data nodes were down

**Found by** the independent test of the fixes.

**How it showed.** The command failed after 4 s with an unknown outcome. An operator who had stopped the data nodes to end their deletions got no confirmation that it was safe to start them.

**Cause.** Admin commands [require a witness](commit-acknowledged-without-witness.md) on a data node.

**Fix.** `collection off` waits for a witness for at most 2 s, as `background pause` does. `collection on` still requires one.

**Cost.** A rollback of the metadata disks before any data node has returned can turn collection on again unnoticed.

**Test.** `TestCollectionIsTurnedOffWhileAllDataNodesAreDown`.
