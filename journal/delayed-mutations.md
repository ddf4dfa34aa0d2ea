# Invariant I6 behind a proxy

## Problem

I6 rested on the gateway seeing its client's socket close. With HAProxy's defaults it never does. A test with a client timeout of
0.5 s, and the gateway or the data nodes stopped for a little longer, showed 9 of 9 abandoned mutations taking effect after a later
one: DELETE, DeleteObjects, a small PUT, a PUT of 2 MiB, a PUT with slow replicas, a copy, an ACL, versioning and DeleteBucket.
All 9 now get 503.

DeleteBucket had a second cause. A CreateBucket for an existing bucket is answered with 200 but recorded no change, so nothing
conflicted with it. CompleteMultipartUpload likewise ignored a part that was uploaded after it.

## When the delay begins

| Option | Outcome |
|---|---|
| When the gateway has read the last byte | Rejected: socket buffers hold megabytes, so the client may have finished long before |
| When the header arrives | Rejected: a slow upload would be refused whenever its key changed during it |
| The arrival in the kernel (`TCP_INFO`), plus the time that reads of the body were blocked, less the stalls of the process | Chosen. It errs early, and costs one system call for each mutation |

## Which log index a delayed command carries

The first plan was the index known when the delay began. An idle gateway's index is up to 250 ms old, so a PUT would conflict with a
write that was acknowledged just before it. The index known 250 ms later protects the same clients, since one that leaves sooner
is not covered anyway, and it includes the request's own lookup.

## Hot keys

The gateway sends one batch at a time for a key. After a slow commit, every command that waited for it is delayed and conflicts with it.

| Option | Outcome |
|---|---|
| Let a delayed command conflict with the earlier commands of its batch too | Rejected on paper: one PUT of a hot key survives an election |
| Answer 200 and write nothing, as if the PUT came just before the newer one | Linearizable only with proof that the newer write committed after the PUT began. That needs a linearizable read for each PUT. Not built |
| Sort each batch by deadline, and move a command's index past this gateway's own writes that arrived before its deadline | Chosen. It needs only the gateway's monotonic clock. 16 PUTs to one key through a commit of 0.5 s all succeed |

Across gateways there is no common clock, so the delayed writes of one gateway win and the others' get 503. So do those that
arrived more than 250 ms before a write that overtook them. The first half is superseded: see
[arrival times](arrival-times.md).

## Exact changes

Deletes were recorded in 2^18 hash slots. At 2,000 deletes a second, a copy of 60 s would share a slot with one of them 37% of
the time, and that conflict is now final.

| Option | Outcome |
|---|---|
| Eight fingerprints in each slot | By a Poisson estimate, 4.5% of false conflicts after 10 minutes, and up to 32 MiB of memory. Not built |
| A row for each change under its 64-bit hash, dropped by one range deletion in each grace period | Chosen. One more write for each delete. The slots stay as a filter, so the rows are rarely read |

## A slow clock

`Batch.Time` became the object's timestamp, so a gateway that was a year slow wrote objects that a rule of 90 days expired within
seconds. Raising the timestamp to the replicated wall time is not enough: that time trails after the cluster was stopped, and jumps
with the next write. Always taking the leader's clock would let one fast leader date every object. So the leader's clock replaces
only a time that is over a minute behind the replicated one. One case remains: after a stop of D days, before any other write, a
gateway that is less than D days slow is believed.

## A 200 in the proxy test

The `versioning` case once got 200 instead of 503 at a load average near 100. The test then started its client's timeout before it
sent the request, and did not wait until the gateway had stopped. Each flaw was injected into that version of the test:

| Injected | Result |
|---|---|
| The request leaves 400 ms into the timeout of 500 ms | 200, after 118 ms at the gateway. That is the failure, and it is within the 250 ms that I6 does not cover |
| SIGSTOP arrives 30 ms late | Another failure: the client gets its answer before it gives up |

So the test's own delay explains the failure, although the run left no timers that would prove it. The test now logs HAProxy's.

## What remains behind HAProxy

HAProxy forwards a request some milliseconds before the close that follows it, and cannot confirm a write. After a pause of HAProxy
of 1.5 s or more, the gateway waits 200 ms for that close. After a shorter pause, a pause that begins during the request, or a later close,
an abandoned write can undo a later one, unless its [signature shows the delay](../docs/gateways.md).
No gateway can prevent that, since it has received the same bytes as from a client that still waits. Use nginx or `If-Match` if that matters.
