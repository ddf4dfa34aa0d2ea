# A learner blocked the replacement of a corrupt index, and stopped uploads

**Found by.** The independent test of the metadata group.

**How it showed.** While a node that had died during `member add` was a learner, a corrupt member was never replaced. A learner with a
nearly full disk stopped all uploads.

**Cause.** Any learner postponed a replacement, so that the members are replaced one at a time. The check of the disks counted
learners, for which no commit waits.

**Fix.** Only a reachable learner postpones a replacement, and only the voters' disks count.

**Test.** `TestDeadLearnerDoesNotBlockReplacementOfCorruptIndex`, `TestLowDiskOfLearnerStopsNoUpload`.
