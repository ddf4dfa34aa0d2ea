# A retirement left stripes that survived no host failure

**Found by.** An independent test of erasure coding, before its release.

**How it showed.** Ten hosts with the code 7+2 were replaced by three hosts with four disks each. The retirement was accepted and the status was
`SAFE`. The loss of one host then made a third of the coded photos unreadable.

**Cause.** The map's guard counted only nodes. The status compared each group with its plan, which was the best that the code allowed, and never
with the replicas.

**Fix.** `planner/tolerance.go` lists the losses that the replicas survive, and every decision uses that list.

- The leader's preview refuses a retirement or a higher replica count that takes such a tolerance from stored stripes, unless the remaining
  cluster has a code into which they are rewritten. Both commands ask for the preview before they commit.
- If there is such a code, the plan leaves the old code's slots on the retiring nodes until its groups are empty. The moves would otherwise overtake
  the rewrite, and a retired zone would leave stripes that survive neither of the other two.
- A group is under-spread, and the status `DEGRADED`, if it lacks a tolerance that its code could not reach even without dead nodes. That also covers
  changed labels, and two retirements that pass their previews at the same time.

The preview also took every group to have stripes, and so refused changes that the map accepts. It now knows the empty ones.

**Cost.** A retirement in a cluster with stripe groups computes one more plan. One that changes the code lasts as long as the rewrite and a grace period.
The status is `DEGRADED` while stripes are rewritten into a safer code.

**Alternatives and wrong guesses.** The refusal was first written for the state machine, whose result would then have depended on the planner and on
the choice of a code. Both must be free to change between releases.

**Test.** `TestRetirementThatCrowdsStripesOnHostsIsRefusedAndNotSafe` and `TestRetiringZoneKeepsItsSlotsUntilTheStripesHaveAnotherCode`.
