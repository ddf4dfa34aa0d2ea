# The status understated the quorum of the log nodes

**Found by** an independent test.

**How it showed.** With nine log nodes in three zones, the status said that a change needs 3 in more than one zone. Two nodes in one zone and one in another got 503.

**Cause.** The status did not carry `NodeSet.IsWide`, which demands two nodes outside any one domain.

**Fix.** The status has that flag as `wide`, and the line states the rule. The fix has no cost.

**Test.** `TestStatusStatesTheQuorumOfAWideSetOfLogNodes`.
