# An old restore blocked an undo after the upgrade

**Found by** the independent test of recent fixes.

**How it showed.** A restore was finished under 0.3.0. After the upgrade, `collection off` and `collection on`, an undo to a time between that restore and the upgrade left deleted keys `unknown`.

**Cause.** [An earlier fix](undo-slow-clock-at-restore.md) took the lower of `CollectionResumedAt` and `RestoreEndedAt` for the time of `finish-restore`.
Every `collection on` renews the first, and the upgrade sets the second to its own time.

**Fix.** Only a time after the upgrade counts. An earlier restore has its lineage, as before.

**Test.** `TestUpgradeIsNotTakenForTheEndOfAnEarlierRestore`.
