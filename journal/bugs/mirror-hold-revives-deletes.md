# The mirror uploaded objects that were deleted at a restored destination

**Found by** the independent test of the fixes.

**How it showed.** Public photos that were deleted after a fail-over were readable again.

**Cause.** Every hold added missing objects, which suits only a restored source.

**Fix.** After a restore of the destination, a missing object from before the hold is held as `add`.

**Cost.** Objects that the restore has lost return only after `mirror accept`.

**Test.** `TestRestoredDestinationReceivesOnlyNewObjectsDuringTheHold`.
