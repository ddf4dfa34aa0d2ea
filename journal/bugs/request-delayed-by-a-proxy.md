# A PUT that a proxy had held revived a deleted object

**Found by** the developers, as a [documented limit](../delayed-mutations.md). The independent test of the known bugs showed it on real processes.

**How it showed.** A proxy held a PUT. Its client gave up, repeated it directly, and deleted the key 2 s later. The proxy then delivered the PUT without the close.

**Cause.** The request looks new. Only the date in its signature is old.

**Fix.** The leader keeps the latest signed date for each key and client, which is an access key at one address. It makes a command conflict for good
if that date is after the command's own, plus 1 s for the resolution, the time of the upload and 250 ms. No replicated rule changed.

| Option | Outcome |
|---|---|
| Start the delay at the signed date, on the gateway's clock | Rejected on paper: a client that is 5 minutes slow could not overwrite its own objects for 5 minutes |
| Learn each client's offset at the gateway | Rejected on paper: a proxy that is always late looks like a slow clock |
| Compare the dates of one access key | Rejected on paper: many hosts share a key, and not a clock |
| Compare the dates of one access key and address | Chosen. A request that is on time by the gateway's clock is not checked |

The first version also skipped the check for a date in the future, so a client with a fast clock had no protection, which an independent review showed.
Only a delay that equals that lead passes now. Checking every request would let one fast host lock all others behind its address out of a key.

**Cost.** About 19 bytes for each command on its way to the leader, and up to 262,144 entries in its memory. Hosts behind one address with one key and
different clocks can get 503 until the slower clock has caught up with the faster one's write.

**What remains.** A presigned URL is meant to be used late, so a held one and a fresh one are the same bytes at the same time, and no store can tell them apart.
A build that compared the dates of presigned URLs too refused the held PUT. But it also gave 503 to every attempt with an unused boto3 URL whose key was deleted after the signing, so it was dropped.
Neither can it order the requests of two clocks, or dates less than 2 s apart. A new leader has no dates. Storing them would need a row for each
write and client, which was not built. A proxy that forwards the close, as the shipped ones do, or `If-Match` covers all of these.
The [confirmation that nginx gives](nginx-hides-close.md) covers presigned uploads too, but needs the proxy's cooperation.

**Tests.** `TestRequestThatWasDelayedOnItsWayUndoesNoLaterOneOfItsClient`. `TestKnownBugPresignedPutThatAProxyDelayedRevivesNoObject` shows what remains.

Parts of this fix are superseded: see [the attempt rule](../attempt-rule.md).
