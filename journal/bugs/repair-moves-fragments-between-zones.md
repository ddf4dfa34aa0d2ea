# A repair moved fragments into the other zone

**Found by.** An independent test of erasure coding, before its release.

**How it showed.** Zones with six and seven hosts had the code 6+6. One node of the smaller zone died and was repaired. The status was `SAFE`, but
the loss of the larger zone then made coded photos unreadable.

**Cause.** The planner derived its limits from the narrowest level up, and took the smallest at each. Twelve nodes allowed one slot on each, which
forced seven into the larger zone. For replicas that order is right, because any one copy suffices.

**Fix.** If those limits miss a loss that the replicas survive, `newSlotTopology` tries higher limits for nodes, hosts and racks. It takes the first that
gains such a tolerance and gives up none. Here it allows two slots on a node, and each zone keeps six.

**Cost.** Until the node is replaced, these stripes survive three failed nodes instead of six, where replicas survive two. The search tries at most 84
sets of limits, and only in a cluster that misses a tolerance.

**Alternatives and wrong guesses.** Deriving the limits from the zones down would put six slots on the last node of a zone, against P5.

**Test.** `TestRepairDoublesSlotsOnNodesToKeepTheToleranceOfAZone`.
