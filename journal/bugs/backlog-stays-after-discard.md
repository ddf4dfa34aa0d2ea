# Delivered events stayed in the backlog after a discard

**Found by** an independent check of clients' histories.

**Symptom.** A receiver refused the first of six events and accepted the others. After `notify discard --count 1`, the backlog kept five events until the bucket's next change, and `notify remove` refused.

**Cause.** The delivery recorded its progress only after a send. The discard left nothing to send.

**Fix.** Whenever nothing of a page is pending, the progress is the end of that page. The fix has no cost.

**Test.** `TestDiscardOfTheLastPendingEventAcknowledgesThoseBehindIt`.
