# Batching and retries in the metadata client

**Problem.** Every S3 request needs one linearizable lookup, and every PUT one commit. A small call costs about 30 µs of CPU in
sockets alone, and an 8-core test machine handles about 36,000 round trips a second, so a metadata node cannot take one message for
each of 68,000 requests a second. The figures for batching and pipelining by themselves are in the journal of the index.

## When a batch is sent

| Option | Verdict |
|---|---|
| A fixed collection window | Rejected without a trial: it adds its full length to every request of an idle gateway |
| One batch in flight | Largest batches and no idle delay, but one slow batch blocks all that follow |
| Always several in flight | Batches stay small exactly when the group is fast, so the message rate follows the request rate |
| **One in flight, and another when it is late (2 ms for lookups, 4 ms for commits) or full** | Chosen. It behaves like the second option on a fast group and bounds the message rate on a slow one |

A lookup only joins a batch that has not been sent, so the ReadIndex round that answers it begins after it arrived.

## Which member answers

Round robin makes every batch pay a forwarded ReadIndex, and a frozen follower then delays a third of all lookups. Leader-only
reads cap the fleet at one node. The client instead keeps a moving average of each member's latency and uses the lowest, hedging to
the next after four times that average. An idle leader wins, and clients drift to followers as it gets busy.

## Exactly once, by batch

Deduplicating each command would cost a session row for each PUT. The batch is the unit instead: the client resends the same bytes,
and the state machine keeps one result for each batch until the client acknowledges it. A session is dropped when its generation is
below the floor, and such batches are refused. A client that was idle for longer than the grace period therefore gets a refusal. If
that copy was the only one sent, it cannot have been applied, and the client builds a new batch; otherwise the outcome is unknown.

## Hot keys and invariant I6

I6 rejects a command whose key changed after the index that the gateway knew. With pipelining, a gateway would reject its own
second write to a hot key.

- Treating the loser as overwritten and answering 200 is wrong: the known index can be older than the request, so the other write
  may have finished before this one began.
- An exception for earlier batches of the same session is correct, but needs the writer's session in every manifest.
- Chosen: a key is in one batch in flight for each gateway. Later commands wait and travel together, and commands in one batch do
  not conflict.

The winner of a race between gateways gets its answer first, so it would also win the next race, and starve the others. It
therefore holds a key that has more commands waiting for three more round trips, from 5 to 50 ms.

2,000 PUTs a second to one key through two gateways, on a busy machine, in three alternating runs for each change:

| Version | PUT p99, ms |
|---|---|
| First: hold for one round trip | 84, 43, 203; and 243, 411, 269 in the second series |
| Wrong guess, that the hold was too short: three round trips and at least 10 ms | 55, 193, 46 |
| A waiting command is seen as soon as it is queued | 25, 20, 34 |

A trace of the batches showed the cause: the hold almost never applied. A command counted as waiting for its key only once the
dispatcher had looked at it, and the dispatcher sleeps while a batch is in flight. The loser's batch grew to 200 commands, took twice
as long as the winner's, and so kept losing. With eight gateways on that one key, p99 was 215 ms (one run): each round still has a
single winner.
