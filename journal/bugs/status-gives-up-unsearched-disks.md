# During a restore, status called unsearched disks safe to switch off

**Found by.** The independent test of the operator's tools.

**Symptom.** Three nodes retired before `finish-restore`. `status` advised `node forget`, which succeeded, and 115 of 200 acknowledged uploads got 404.

**Cause.** Only `node retire --wait` knew that retirement does not move the uploads that a restored index lacks.

**Fix.** Until the restore is finished, `status` advises the removal of no retired or dead node, and `node forget` refuses.

**Cost.** A node whose disk is gone can be forgotten only after `finish-restore`.

**Tests.** `TestNoDiskIsGivenUpBeforeTheRestoreIsFinished` in test/salvage.
