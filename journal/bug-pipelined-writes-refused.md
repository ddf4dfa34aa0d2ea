# Pipelined writes of one key got 503

**Found by** the independent test of the clients. Release 0.3.0 did not have it.

**How it showed.** One connection kept four PUTs of one key in flight, without any fault. A third of them got "delayed by more than 250ms and would undo a newer one".

**Cause.** A request's delay began at the last instant at which its socket was seen empty, and with pipelining it never is. So each request seemed overdue, and its predecessors seemed later than its deadline.

**Fix.** A change by an earlier request of the same connection never counts as a later one. And a socket with a few unread bytes dates the bytes behind them as an empty one does,
unless the receive window may have been full since it was last empty.

**Cost.** None measured. After a full window, a pipelined write still gets 503 if another connection has changed its key since, because the gateway cannot know how long it has waited.

**Test.** `TestDelayedCommandSkipsTheEarlierWritesOfItsConnection` and `TestPipelinedRequestsAreDatedUnlessTheWindowWasFull`.
`TestKnownBugPipelinedRequestIsOverdueAfterAFullWindow` shows the overestimated delay behind the remaining 503.
