# The attempt rule, and which mechanisms of I6 it replaces

## Problem

Invariant I6 had grown eight mechanisms. The one for a request that a proxy has held was a table of signature dates in the leader's memory.
A new leader had none, it held 3 to 6 s of changes at 40,000 writes a second, and it could not see a retry that followed within 2 s.
So an SDK call could retry, return, and take effect once more after a later delete.

## Options

| Option | Outcome |
|---|---|
| Rank identical commands by (signed second, attempt number), and refuse a lower rank once the key has changed | Rejected on paper. Put (attempt 2), delete, put (attempt 1) in one second refuses a new call. All deletes of a key are identical, so a host with a slow clock could not delete what another had deleted before. Concurrent threads fail at each boundary of a second |
| Refuse an equal rank of a presigned URL | Rejected: S3 lets a URL be used again, and a held use and a fresh one are the same bytes |
| Keep the rank in the manifest, and write a row only when that version is replaced | Not built. A rank means nothing without its client, so it takes about 8 bytes in each of 40 billion manifests, for ever |
| Use only `amz-sdk-invocation-id` | Exact, but rclone draws a new one for its retry and mc sends none |
| That ID where it exists, and otherwise the dates of one client, in rows that expire (chosen) | It contains the old rule, which could therefore go |

Attempt numbers are compared only within one call. Dates are compared only within one client, and only for a request that is not on time by the
gateway's clock. An identical command counts as a retry only if this one arrived later after it than a prompt request can, whatever the client's clock.

**Wrong guess.** The first version wanted a later second for that retry. A proxy held the first attempt of five real clients, and delivered it after
the retry and a delete. The AWS CLI, boto3 and the JavaScript SDK were refused in 4 of 4 runs each, but rclone and mc in none: they retry within the same second.
An equal second now counts after 1.25 s. They are then refused after a hold of 1.3 s, and still not after an immediate delivery, which is also what a
second upload of the file looks like. Repeating put, delete, put succeeded with all five.

## Cost

Each signed mutation writes one more row, without a read, and adds about 30 bytes to the log. A call is looked up only if a table of 1 MiB in memory
says that it may have had a retry. `BenchmarkApply` with batches of 256 new keys, two runs of 600,000 on a busy machine:

| | Serial time, µs | CPU time with compactions, µs |
|---|--:|--:|
| Without the rule | 10.0, 12.5 | 13.1, 16.4 |
| With it | 11.1, 13.4 | 15.6, 19.2 |

The rows stay for 30 to 60 minutes, which is up to 144 million at 40,000 writes a second.

## Which mechanisms are redundant

Each was switched off in turn, with the attempt rule on. The tests were those of ordering in `test/gateway`, `test/s3api` and `test/simulation`.

| Mechanism | What fails without it | Verdict |
|---|---|---|
| Known log index | `TestMutationAbandonedBehindProxyUndoesNoLaterOne` (9 of 9), `TestMutationsThatWaitedForAPausedGatewayHaveNoLateEffect`, the simulation. On real processes, 10 of 10 deleted keys returned at the connection limit | Stays |
| Deadline of 250 ms, with the receive timer | The same. Those abandoned requests have no retry, and many are presigned | Stays |
| Spans of a gateway's own writes | `TestConcurrentPutsToOneKeySucceedThroughSlowCommit`: a paused leader dates every arrival late | Stays |
| The leader's arrival table | `TestMutationThatCanUndoNothingIsNotRefused` (3 of 4), and both tests of writes that waited for a leader | Stays |
| Backdating | `TestOvertakenLargePutTakesEffectBeforeTheLaterWrite`, the simulation | Stays |
| Signature dates at the leader | Nothing. With the attempt rule off too, `TestRequestThatWasDelayedOnItsWayUndoesNoLaterOneOfItsClient` | **Deleted**, except in format 4, where the index cannot apply the rule and an upgrade can be held for days |
| Confirmation by nginx | Four tests of abandoned writes behind nginx | Stays. Its reopened listeners and extra connections are [deleted](nginx-keepalive.md) |
| HAProxy's pause marker | `TestWriteOfAPausedProxyWaitsForALateClose`. On real processes it had saved [38 of 640 objects](bugs/paused-haproxy-forwards-abandoned-writes.md) | Stays |

The detector of the gateway's own pauses served only format 1, and went too. The hope had been to delete most of the table. That needs a weaker I6:
the rule sees only a client that signs something later, while the other mechanisms also protect the requests of other clients.

## A large write beside a change of its key's tags

A copy of 192 MiB got 503 on a healthy cluster while its key was tagged every 50 ms. [Two earlier attempts](bugs/needless-refusals-across-elections.md) had failed.

| Option | Outcome |
|---|---|
| Let the copy reset the tags | Rejected: an abandoned copy could make an object public again |
| Share the source's blobs, so that a copy takes no time | Not built. It changes what a delete erases, and does not help a PUT |
| Commit it with the later tags, unless a read has seen the old content with them (chosen) | 200 in 4 of 4 runs |

The earlier build lacked only the trace of the read. A read now forbids the backdating, as a listing of versions does. The few uploads in that state are
in the header, so other reads pay nothing. `TestBackdatedPutIsLinearizable` failed at once while its reads left no trace, and passes 3,000 seeds with it.
With versioning the response to the tagging names the old version, so the 503 stays there.

## Three tests that depended on the load

| Test | Cause | Change |
|---|---|---|
| `TestAPI/OneConcurrentCreationSucceeds` | A delayed write conflicted before its condition was evaluated, and got 503 | A write that fails undoes nothing, so the index now prefers the 412 |
| `TestPassesOverloadOnWithoutRepeatedWrites` | Slow refusals were hedged, and the hedges went on after the second refusal | They stop there. The test has a simulated clock and an exact count |
| `TestSlowTransfersOfMoreThanTheMemoryBudgetAllSucceed` | Its only replica shared a disk with 480 MB of the gateway's spool | Its nodes store on a `tmpfs` where one has room |
