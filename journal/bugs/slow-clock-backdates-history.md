# A write under a slow clock made `undo` silently skip a key

**Found by** the independent test of the fixes. It was a regression of the fix in [raised-date-misleads-undo-and-salvage.md](raised-date-misleads-undo-and-salvage.md).

**How it showed.** A key was changed after the time of an undo, and once more while the clocks of the members and the gateway were 10 minutes slow. The undo changed nothing, and exited with 0.

**Cause.** Of two entries with inverted times, the first always counted as the one with the wrong clock, and was moved before the second.

**Fix.** If the time of the undo lies between two such entries, the key or its attributes are `unknown`. Only a date that is still in the future proves a fast clock. A former state of the attributes keeps the time at which it was set.

**Why the key is not reverted.** Take the write times 12:00, 12:05 and 11:56, and an undo to 12:02 that runs at 13:00. If the third clock was 10 minutes slow, the first version is right. If the other two were 10 minutes fast, the third is. The key's history is the same.
Undoing the earlier fix would only make the other case wrong.

**Cost.** After a write through a fast gateway, such a key is `unknown` too, once that write's date has passed.

**Limit.** A write under slow members' clocks counts with their time if no earlier entry of its key is dated after the time of the undo.
`undo` then neither reverts nor reports it. This is **open** (`TestKnownBugUndoMissesAWriteUnderSlowClocks`).
So it is if that entry is a tag change of an older version, because only versions are compared (`TestKnownBugUndoMissesATagChangeBeforeASlowOverwrite`). Comparing `TagsReplacedAt` too is untried.

**A regression.** Eight changes through a fast gateway evicted the valid state from the bounded history, because each inverted state was protected. Now only one that no later state covers is
(`TestChangesFromAFastClockEvictNoValidAttributes`).

**Tests.** `TestKeyIsUnknownBetweenInvertedWriteTimes` and `TestAttributesAreUnknownBetweenInvertedChangeTimes` in `internal/ops/undo`.
`TestUndoUsesTheWriteTimeOfAVersionWithARaisedDate` had dates in 1970, which do not tell the cases apart. Its fast version now has a future date, with the same assertions.
