# The status said that writes work while the former log nodes blocked them

**Found by** an independent review of the code, and again by the test of uploads during the loss of a zone.

**Symptom.** The log nodes lost their quorum, and the leader chose a new set among the other nodes. Every change got 503, but the status had `Writes WORKING`, showed all log nodes as up, and did not advise `member confirm`.

**Cause.** The status judged the newest set. The entry that names it must first be stored by the former one.

**Fix.** The status describes the earliest set that still has entries to store and lacks a quorum, and otherwise the newest. The fix has no cost.

**Test.** `TestStatusNamesTheFormerSetWhileItBlocksTheLog`.
