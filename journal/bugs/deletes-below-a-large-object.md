# Deleting versions below a large object stalled the members

**Found by** an independent test at scale.

**How it showed.** One DeleteObjects of 1,000 small versions below an object of 3,000 parts got 503 after 4 s, and cost the members 25 CPU seconds.

**Cause.** The prefetch decoded the current manifest for each of a batch's 512 commands. The batch's budget charged it for each command too, so only a few ran, and the rest were sent and prefetched again.

**Fix.** A prefetch stops once it has decoded what one batch may use, and the execution reads and keeps a row that was skipped. From format 6, the deletions and expiries of one batch pay once for a current row that they do not rewrite.
The same request took 0.1 s and 1 CPU second in one run.

**Cost.** None seen. A batch still deletes only as many different large objects as its budget of 32,768 blobs and parts covers.

**Test.** `TestDeletionsBelowLargeObjectsShareOneBatch`.

**Rejected.** Decoding each key once would not bound the prefetch for many different large objects.
