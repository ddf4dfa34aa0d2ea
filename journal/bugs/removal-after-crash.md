# `member remove` just after another member's crash left no majority

**Found by.** The independent test of the metadata group.

**How it showed.** One follower of three was killed, and the other removed 0.1 s later. The removal was committed, and the group served
nothing until the killed member returned.

**Cause.** A member counts as reachable for 0.6 s after its last message.

**Fix.** The leader probes the remaining members when the request arrives, and counts only those that answer under their Raft ID.

**Cost.** Up to 1 s if a member has just frozen.

**Test.** `TestRemovalJustAfterCrashOfAnotherMemberIsRefused`.
