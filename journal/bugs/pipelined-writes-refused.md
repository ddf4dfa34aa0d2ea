# Pipelined writes of one key got 503

**Found by** the independent test of the clients. Release 0.3.0 did not have it.

**How it showed.** One connection kept four PUTs of one key in flight, without any fault. A third of them got "delayed by more than 250ms and would undo a newer one".

**Cause.** A request's delay began at the last instant at which its socket was seen empty, and with pipelining it never is. So each request seemed overdue, and its predecessors seemed later than its deadline.

**Fix.** A change by an earlier request of the same connection never counts as a later one. And a socket with a few unread bytes dates the bytes behind them as an empty one does,
unless the receive window may have been full since it was last empty.

**Cost.** None measured. After a full window, a pipelined write still gets 503 if another connection has changed its key since, because the gateway cannot know how long it has waited.

**Test.** `TestDelayedCommandSkipsTheEarlierWritesOfItsConnection` and `TestPipelinedRequestsAreDatedUnlessTheWindowWasFull`.
`TestKnownBugPipelinedRequestIsOverdueAfterAFullWindow` shows the overestimated delay behind the remaining 503.

## Parts

The independent test of this fix kept four uploads of one part in flight on one connection, and 390 of 400 got 503. `ownWrites` recorded object keys only.
It now has a span for each part too. That hides no other conflict, because the index compares a PutPart's known index only with the changes of that part.
The test is `TestPipelinedPartSkipsOnlyItsOwnPredecessor`.

## Still open

One connection kept 16 PUTs of distinct keys in flight, and another changed the bucket's CORS rules or versioning. Of 679 PUTs that were sent
afterwards, up to 332 got 503. `mayHaveBacklog` stops `DelayStart` until the socket is empty once, so each request carries a log index from before the change.

The flag cannot be cleared earlier. Behind a full window, a request that has waited in the sender's buffer and one that was just written arrive as the same segments at the same times.
The first may have been abandoned, and would then undo a later request. A refused write changes nothing, and a client with one request in flight per connection saw no refusal.

**Failed attempt.** A build cleared the flag as soon as the window had room, and the known bug no longer showed. On real processes, one connection then queued 200 PUTs
for a paused gateway, and another gateway deleted their keys 1 s later. After the pause, 134, 155 and 186 of the keys returned, with bodies of 2,000, 10,000 and 40,000 bytes.
With the flag none did, so the build was dropped.
