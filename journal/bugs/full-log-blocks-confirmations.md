# A full recovery log blocked the data nodes' confirmations

**Found by** an independent test of [the log's backpressure](../log-backpressure.md), which had introduced it.

**Symptom.** One of three data nodes was down, and deletes had filled the log. After a restart of the other two, the status said "0 of 3 live copies", although every object had two.

**Cause.** Only the batches of the leader and of an operator could use the part of the tail files that is closed to clients. A data node's confirmations and loss reports waited like a client's batch.

**Fix.** The leader decodes a batch that has no room and no client's command. It proposes the batch at once if it has a confirmation, a loss report or a data key.
A flag in the request would have missed the data nodes of an earlier release. New stripes still wait, unless they share a batch with a report.

**Cost.** None for a commit that has room. The reports may make a tail file exceed its limit, as elections may.

**Test.** `TestFullLogTakesTheReportsOfDataNodes` in `internal/meta/commit`.
