# A delayed admin command could undo a later one

**Found by** the independent test of request histories, by reading. One attempt to show it on real processes was inconclusive.

**How it showed.** In the index's tests, a `key import` that was applied after a later `key revoke` made the key valid again. So did
`collection on` after `collection off`, and a retirement after its cancellation.

**Cause.** Only objects, uploads and buckets had the check of I6.

**Fix.** From format 4 on, each access key, the operator's settings and the list of nodes have that check too. A command that still has a process is
sent again with a newer log index, so operators see no error. A failed command counts as a change, because "no such key" is an answer too.

**Cost.** Two rows for each admin command.

**Test.** `TestDelayedAdminCommandUndoesNoLaterOne`.
