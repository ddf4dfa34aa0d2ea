# Pipelined writes of one key got 503

**Found by** the independent test of the clients. Release 0.3.0 did not have it.

**How it showed.** One connection kept four PUTs of one key in flight, without any fault. A third of them got "delayed by more than 250ms and would undo a newer one".

**Cause.** A request's delay began at the last instant at which its socket was seen empty, and with pipelining it never is. So each request seemed overdue, and its predecessors seemed later than its deadline.

**Fix.** A change by an earlier request of the same connection never counts as a later one. And a socket with a few unread bytes dates the bytes behind them as an empty one does,
unless the receive window may have been full since it was last empty.

**Cost.** None measured. After a full window, a pipelined write still gets 503 if another connection has changed its key since, because the gateway cannot know how long it has waited.

**Test.** `TestDelayedCommandSkipsTheEarlierWritesOfItsConnection` and `TestPipelinedRequestsAreDatedUnlessTheWindowWasFull`.
`TestKnownBugPipelinedRequestIsOverdueAfterAFullWindow` shows the overestimated delay behind the remaining 503.

## Still open

The independent test of this fix found two more needless refusals, both without a fault. Release 0.3.0 has neither.

- **Parts.** One connection kept four uploads of one part in flight, and 390 of 400 got 503. `ownWrites` records object keys only, so a part's predecessor
  counts as a later request. A fix needs spans for parts, and a proof that they hide no other conflict.
  The test is `TestKnownBugPipelinedPartConflictsWithItsPredecessor`.
- **Bucket settings.** One connection kept 16 PUTs of distinct keys in flight, and another changed the bucket's CORS rules or versioning. Of 679 PUTs that were sent
  afterwards, up to 332 got 503. By reading, `mayHaveBacklog` stops `DelayStart` until the socket is empty once, so each request carries a log index from before the change.
  Clearing the flag earlier could date an abandoned request too late if it waited in the sender's buffer, and let it undo a later one.
  The expected-failure test above shows that delay.

No fix was attempted for either. A refused write changes nothing, and a client with one request in flight per connection saw no refusal.
