# A held attempt took effect after its retry had been answered

**Found by** independent tests of the core and of the clients.

**Symptom.** The first attempt of a PUT landed in a new bucket of the same name. That of a copy overwrote a later PUT, although its retry had got 412.

**Cause.** A call and a client's changes were identified by the command, which has the bucket's ID. A retry that the gateway refused had no command at all.

**Fix.** From format 6, `UniqueCall` comes from the request alone, and a client's changes are recorded under the bucket's name. A late request looks under both the name and the ID,
so the changes from before the upgrade still count. Before the gateway answers a retry with a status from 400 to 499, it commits `RecordRetry`, or else answers 503.
It does not do so for 403, because a key without the right to write could then fill the log.

**Cost.** One commit for each such retry. A late request seeks in five scopes instead of three.

The unnumbered retry of a DELETE needed [a further fix](held-delete-in-a-new-bucket.md).

**Tests.** `TestLateWriteMatrix` and `TestHeldAttemptOfACallThatFailedAtTheGatewayHasNoEffect`.
