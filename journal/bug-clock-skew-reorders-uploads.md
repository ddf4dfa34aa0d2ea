# Skew between gateways made an overwritten upload current after a restore

**Found by.** The independent test of the system's assumptions about clocks.

**Symptom.** A key was written through one gateway, and a second later through one whose clock was 3 s slow. After a restore, the key had the first
content.

**Cause.** Salvage ordered the uploads by the clocks of their gateways, which may differ by minutes.

**Fix.** Each gateway reads the clocks of all metadata members once a second, and stores their median in its descriptors. It corrects its own clock
only as far as a round trip proves it wrong, so clocks that agree stay exact. One wrong member of three, or an election, changes nothing.

**Cost.** One call from each gateway to each member every second.

**Alternatives.** The log index that the gateway knows does not order uploads: a small PUT is stored before its lookup returns, so an idle gateway
knows an older index than a busy one did before it. The leader's clock alone would jump with an election.

**What remains.** Two uploads can still be swapped if they are closer than a round trip to the members while a gateway's clock is wrong, or within a
second after that clock has jumped.

**Tests.** `TestDescriptorHasTheTimeOfTheMembersClocks` in internal/gateway/objects, and `TestOffsetIsTheMedianOfWhatTheReadingsProve` in
internal/cluster/memberclock. `TestKnownBugTimeDecreasesAfterALocalClockJump` there is expected to fail. An offset from the monotonic clock would follow
a jump, but be as wrong after the host has been suspended.
