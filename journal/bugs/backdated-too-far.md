# A backdated version landed below earlier writes

**Found by** the independent test of request histories.

**How it showed.** With versioning, a small PUT committed while a large one was being sent, and a DELETE then overtook the large one.
Removing the marker made the small PUT current. Under load, a large PUT once landed below a delayed PUT that had been sent 410 ms before it.

**Cause.** A backdated version has the ID of its upload, so it precedes every change since its first 8 MiB, and not only the one that overtook it.

**Fix.** From format 4 on, the change that it precedes must have committed after the PUT's deadline, and that change's client must have waited until
the upload existed. Otherwise the PUT gets 503. IDs have no gaps, so no other position is available. Removing backdating was rejected:
every overtaken copy would get 503 again. So was permitting only one change, which would refuse a copy beside a stream of PUTs.

**Cost.** With versioning, a large write gets 503 if its key changed both before and after its deadline.

**Tests.** `TestVersionIsNotBackdatedBelowAWriteThatPrecededItsDeadline`, and two cases of `TestPutIsNotBackdatedIfNoOrderExplainsIt`. The earlier unit tests
sent the backdated command with the newest log index, which no gateway does after a conflict on the key. They now send that of the deadline.
