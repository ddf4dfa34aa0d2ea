# A steady upload got 503 when its own client changed the key

**Found by** an independent test of [the fix for a held body](held-body-revives-object.md), which had caused it.

**Symptom.** A PUT streamed for 4 s. After 2.7 s its client overwrote the key, tagged it or deleted a version by its ID. 12 of 12 uploads got 503, also those of 20 MiB.
Beside one overwrite a second, all three attempts of the SDK failed.

**Cause.** The attempt rule's refusal was final, so the gateway never asked for backdating.

**Fix.** The gateway sends a refused PUT of several blobs again as a backdated one, and the index orders it before its client's first later change.
That is linearizable, because the two requests overlap. A held body takes the same position, so it never replaces that change. With versioning it becomes a noncurrent version.

Only an internal upload records whether somebody has seen that a PUT is absent, and at first a PUT had one only after its first 8 MiB. From format 6, a PUT that is signed in its header
also gets one when its body has taken 500 ms. A change whose date is 2 s later follows the PUT's signature by over a second.

**Cost.** An overtaken PUT takes up to two more commits and a probe. Each PUT of up to 8 MiB whose body takes over 500 ms takes one more commit, unless it is presigned.

**Limit.** A change that has seen the key's versions cannot follow the PUT: one with a condition, the removal of a version by its ID, or a change of tags or ACL with versioning.
The PUT could then only follow that change, which [a held body with the same bytes](../attempt-rule.md#requests-that-look-the-same) must not. It gets 503, and so does one whose internal upload the index could not create before the change.

| Option | Outcome |
|---|---|
| Ignore the removal of a version, since both orders leave the same versions | Built and removed: [it revived a deleted key](held-put-revives-purged-key.md). |
| Take a body without gaps as proof that the client waits | Rejected: a proxy can forward a buffered body steadily |

**Tests.** `TestSmallSlowPutPrecedesItsClientsDelete`, `TestSlowPutPrecedesALaterChangeOfItsClient`, `TestSlowPutIsRefusedIfItsUploadBeganAfterItsClientsDelete`
and the last case of `TestRequestThatWasDelayedOnItsWayUndoesNoLaterOneOfItsClient`.
