# The surviving zones rebalanced during an outage

**Found by** CI, where `TestEveryObjectIsServedThroughTheLossOfTheLeadersZone` twice saw one blob copied although nothing needed repair.

**Wrong guesses.** A review reproduced the same count by pausing a zone before the kill, and advised comparing with a baseline. But the test failed once in 32 local runs with a baseline of zero, and no survivor had been marked down.
Staggered joins and contended cores reproduced nothing in 190 further runs, and neither did the substitutes of empty partitions in a model of the controller.

**Cause.** Below 500 blobs for each node, a plan counts vnodes. The test starts with about 1,000 of the 1,500 that its nine nodes need, so only a slow run crosses that line.
The plan then balances bytes, which have drifted because the few partitions with a substitute take all uploads. The drift correction already waits for the end of an outage, but a new leader's first plan did not.
A partition with a substitute could also take such a step under `background pause`, because it counted as a return.
The model of the controller shows both. That they caused the failures in CI is inferred from the blob count and the timing.

**Fix.** While a substitute stands in, no move only rebalances. Repairs, retirements and moves that improve the spread continue.

**Cost.** A node that joins during such an outage gets its share only after the return or the repair delay.

**Test.** `TestNewLeaderRebalancesNothingWhileSubstitutesStandInForAZone`. The test of real processes is unchanged.
