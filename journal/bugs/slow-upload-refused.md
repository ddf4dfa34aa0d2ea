# A steady upload got 503 when its own client changed the key

**Found by** an independent test of [the fix for a held body](held-body-revives-object.md), which had caused it.

**Symptom.** A PUT streamed for 4 s. After 2.7 s its client overwrote the key, tagged it or deleted a version by its ID. 12 of 12 uploads got 503, also those of 20 MiB.
Beside one overwrite a second, all three attempts of the SDK failed.

**Cause.** The attempt rule's refusal was final, so the gateway never asked for backdating.

**Fix.** The gateway sends a refused PUT of several blobs again as a backdated one, and the index orders it before its client's first later change.
That is linearizable, because the two requests overlap. A held body takes the same position, so it never replaces that change. With versioning it becomes a noncurrent version.

**Cost.** Such a PUT takes up to two more commits and a probe.

**Limits.** At least 7 of those 12 uploads still get 503, because they would undo the change and cannot precede it. Only an internal upload records whether somebody has seen that a PUT is absent.

| Case | Why it cannot precede the change |
|---|---|
| The PUT has at most 8 MiB, or the change comes during its first 8 MiB | It has no internal upload yet |
| The change sets tags or an ACL with versioning, removes a version by its ID, or has a condition | The change has seen the key's versions |

| Option | Outcome |
|---|---|
| Ignore the removal of a version, since both orders leave the same versions | Built and removed: [it revived a deleted key](held-put-revives-purged-key.md). The count of 7 was measured with it |
| Take a body without gaps as proof that the client waits | Rejected: a proxy can forward a buffered body steadily |
| Create an internal upload for every body that takes over a second | Built for 500 ms in e4f78f02, and removed. It ended the first case, but also admitted abandoned PUTs that are refused today, which with versioning left a noncurrent version of a deleted key. It cost one more commit for each slow PUT, and so more commits the more a gateway is overloaded |

**Tests.** `TestSlowPutPrecedesALaterChangeOfItsClient`, `TestSlowPutIsRefusedIfItsUploadBeganAfterItsClientsDelete`
and the last case of `TestRequestThatWasDelayedOnItsWayUndoesNoLaterOneOfItsClient`.
`TestKnownBugSmallSlowPutIsRefusedAfterItsClientsDelete` shows the first case.
