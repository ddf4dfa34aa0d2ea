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

The first version added an offset to the gateway's wall clock, so a step of that clock swapped uploads until the next reading. The offsets now refer to
`CLOCK_BOOTTIME`, which no step changes. Go's monotonic clock would not do, because it stops while the host is suspended. That costs one system call for each blob.

**What remains.** Two uploads can still be swapped if they are closer than a round trip to the members while a gateway's clock is wrong, or if the clocks of most members are set back between them.

**Tests.** `TestDescriptorHasTheTimeOfTheMembersClocks` in internal/gateway/objects, and `TestOffsetIsTheMedianOfWhatTheReadingsProve` and
`TestTimeIgnoresALocalClockJump` in internal/cluster/memberclock.
