# `member resolve` erased the other members before it had checked the chosen one

**Found by.** An independent reading of the recovery commands.

**How it showed.** With a damaged table on the chosen member, the command discarded the other members' state. The new group could not
form, because nobody accepts a corrupt snapshot.

**Cause.** Nothing read the chosen index before the first `raft.discard`. The command also discarded every leaderless node in `--meta`,
whichever cluster it belonged to.

**Fix.** The chosen member first checks that it can start a group, verifies its files and reads the unapplied end of its log. A node of
another group that the chosen member does not list is an error.

**Cost.** One read of the whole index before the resolution. The chosen member must run this release.

**Test.** `TestResolveWithCorruptIndexDiscardsNothing`, `TestResolutionRefusesNodesOfAnotherGroup`.
