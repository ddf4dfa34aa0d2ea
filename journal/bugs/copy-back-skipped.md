# finish-restore copied nothing back after salvage and collection on

**Found by.** The independent test of the recovery tools.

**Symptom.** The operator followed the advice of `collection on`. `finish-restore` then reported success, and the keys had their old content.

**Cause.** The command skipped all steps once no disk needed a salvage.

**Fix.** It always copies back, except after `restore --until`.

**Cost.** It lists the salvaged buckets in every run.

**Tests.** `TestFinishRestoreCopiesBackAfterCollectionOn` in test/salvage.
