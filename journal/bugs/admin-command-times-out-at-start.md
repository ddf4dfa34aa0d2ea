# An admin command failed because the group was still starting

**Found by** CI, where `TestCollectionIsTurnedOffWhileTheRestartedGroupWaits` failed twice. A review of those failures reproduced it with a delayed start.

**Symptom.** `collection off`, run just after the start of a sole member, failed with a timeout.

**Cause.** Admin commands had the gateway's timeout of 4 s, which exists for promise P4. A restarted member collects witnesses for 3 s, and the cold start answers 0.5 s later. The command had 0.2 s to spare.

**Fix.** An operator's client has its own timeout of 15 s. `status` keeps 4 s, because a missing leader is its answer.

**Cost.** During an outage, the other commands fail after 15 s instead of 4 s.

**Test.** The same test, whose member now starts 2 s late. It then fails every time without the fix.
