# Acknowledged conditional uploads were not copied back

**Found by.** The independent test of the recovery tools.

**Symptom.** After overwrites with `If-Match` whose predecessors were collected, a restore or an adoption left the only version in the salvage bucket.
After PUT, DELETE and PUT with `If-None-Match`, the key got the deleted content. `--keys` copied such uploads, but also those that had got 412.

**Cause.** The copy back evaluated the condition again, on a history that lacks the deletes and the collected versions.

**Fix.** A refusal is now [recorded on the disks](failed-upload-copied-back.md), and a client gets 412 only once that record is durable. An upload
without one is copied if its gateway has [recorded that the condition held](impossible-condition-copied-back.md).

**Cost.** A refused write that was stored takes one more write, and gets 503 if that fails. Uploads from before format 4 keep the former rule, except
a key's first upload after an adoption.

**Tests.** `TestConditionalUploadsReturnExactlyIfTheyWereAcknowledged` in test/salvage, and `TestFailedPreconditionIsReportedOnlyOnceTheDisksRecordIt`
in internal/gateway/objects.
