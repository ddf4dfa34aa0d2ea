# A restore left the recovery log on one node

**Found by** an independent test.

**How it showed.** `restore --accept-loss` ran while two of three data nodes were down. When the third failed and the two returned, every change got 503.

**Cause.** The first set of a lineage had only the nodes that worked, because the tail files of the others are unknown. One node was then the write quorum, and no move away from it is safe.

**Fix.** The first set is filled up to the replica count with the other active nodes, under the IDs of files that do not exist. It has the quorum of a cluster that was never restored. A node that returns has another file, so the log leaves its placeholder at once.

**Cost.** With one of three data nodes, changes get 503 after such a restore, as they do in any cluster. `member confirm` continues on the nodes that run.

**Wrong guess.** The first version gave placeholders only to nodes that the map had as down. The controller can choose the set before that mark is applied. The second then counted placeholders as working, and chose a set of nothing else, which `TestRestoreFindsMovedBlobsWithoutTheOldOwners` caught.

**Tests.** `TestFirstSetHasPositionsForTheNodesThatAreDown` and `TestLogOfARestoredBackupIsNotOnASingleNode`.
