# With a data node down, a PUT that got 503 replaced the object after a restore

**Found by.** The independent test of the fixes to the recovery tools.

**Symptom.** One of three data nodes crashed, and PUTs got 503. After a restore their content was current.

**Cause.** The two other nodes had stored the upload. The record of its failure needed a writable partition, so it was sent nowhere.

**Fix.** A failed write returns the ID of its last attempt, and the record goes to that partition's owners even if one has failed. The disks that have taken
the upload take the record too.

**Cost.** One small write to each of those disks.

**Alternatives.** Counting the copies [cannot decide this case](collected-failure-record.md): an acknowledged upload also has two after the loss of a disk.

**Tests.** `TestUploadThatFailedOnOneOwnerReplacesNothing` in test/salvage.
