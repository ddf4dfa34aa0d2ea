# A full receiver blocked a retirement

**Found by** the independent stress test, once.

**Symptom.** A node filled up while it received the vnodes of a retiring one. The movement stayed `blocked`, although four nodes had room.

**Cause.** A full receiver was replaced only in a partition with fewer than N copies, and the retiring node still supplied the last one.

**Fix.** It is also replaced while a retiring former owner waits for it, unless that would put more copies in one rack or host.

**Cost.** What it had copied of those vnodes is copied again.

**Test.** `TestRetirementLeavesAReceiverThatBecomesFull` in `internal/meta/controller`.
