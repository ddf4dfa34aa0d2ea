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

## Whose forwarded address counts

The rule took the first address of `X-Forwarded-For` from any peer. A holder of the same credentials could thus pose as another host, and a client that varied the header escaped the rule.

| Option | Outcome |
|---|---|
| Trust only `--trusted-proxy` | Rejected. A deployment of 0.4.0 lists none. A write that one proxy holds and its retry through another would be two clients', and all hosts behind a proxy would be one |
| Trust only the listed proxies once there is a list, and otherwise every peer (chosen) | The scheme in `Location` follows the same rule. No access depends on either use, and policies never trust an unlisted peer |
| Without a list, also count a request as one of its peer (added) | See [the forged address](bugs/forged-address-admits-late-write.md) |

## The three rules in full

1. **The connection is closed.** The gateway drops the write. A client must therefore not half-close its connection. If the target changed while the connection was silent,
   the gateway first [proves by a round trip](bugs/retransmitted-write.md) that it is open. Behind a proxy, it [waits for the close](bugs/retransmitted-write-behind-a-proxy.md) instead.
2. **The store has delayed the write by more than 250 ms.** The write gets 503 if it would undo a request that arrived after those 250 ms and
   changed the same key, part or bucket setting, or deleted the bucket. The time in which the client is still sending does not count. A pause of the gateway counts,
   and so do the duration of a copy and the processing of an upload's last 80 MiB, which socket buffers can hold.
3. **The signature shows that the client has sent a later request.** A client is an access key at one address, which is that of the connection or [a forwarded one](#whose-forwarded-address-counts).
   The write gets 503 in these cases:
   - The client has changed the key with a request that it signed at least 2 s later, before the write's header or [during its body](bugs/held-body-revives-object.md).
   - A later attempt of the same SDK call has arrived, even if it has failed with a status below 500 other than 403.
   - An identical retry arrived over 1.25 s earlier or during the body, and the key has changed since. [Some SDKs](bugs/prompt-upload-counts-as-late.md) get a second more.

   Until an [upgrade](../docs/upgrade.md) has raised the format, only the first case applies, and a new metadata leader forgets the earlier signing times.

The refused write has had no effect, and SDKs repeat it by themselves. `photostore_delayed_commit_conflicts_total` counts these refusals.

A PUT or copy that writes more than 8 MiB can take 250 ms without any fault. If another request overtakes it, the store therefore orders it just before that request instead of refusing it.
After a later write or delete, it becomes a noncurrent version, or is discarded in a bucket without versioning. After a later change of tags or ACL, the object keeps that change.

### Writes that get 503 although their client waits

In each of these cases the gateway receives the same bytes as from a client that has given up. Keep the SDK's retries on.

| Case | Why it cannot succeed |
|---|---|
| A large write is overtaken, and somebody sees that it is absent: by a conditional write, a listing of versions, `bucket list`, or a read after a change of tags or ACL. With versioning enabled, the response to that change shows it too | The write can then neither precede nor follow the later request |
| A large write is overtaken, and a [notification rule](../docs/events.md) matches its key | The later request's event may have been sent already |
| A fault delays a smaller write, and its key changes meanwhile | Nothing proves that it began before that change |
| A write waits for an election or for a reboot of the metadata hosts, and its key or bucket changed just before | Only a wall clock could order the two, and a wrong one would lose data. Writes that wait for a suspended gateway host always get 503 |
| A connection pipelines writes until its receive window is full, and another one changes their key or bucket | The gateway cannot tell how long they have waited at the sender. Send one request at a time on a connection |
| Hosts share an access key and an address, and their clocks differ by more than a second, or by 250 ms if both send the same write | The slower host's write after the other's looks like a delayed one. Synchronize the clocks, or give each host its own key |
| A client changes a key while it still uploads to it, within the upload's last 80 MiB, and the upload [cannot be backdated](bugs/slow-upload-refused.md) | A proxy may have held the rest of the body |

## Requests that look the same

In each pair, the gateway receives the same bytes at the same times. No rule can treat both rightly. `TestLateWriteMatrix` and `TestPromptWriteMatrix` run four models of clients
with seven clock offsets at ten phases of the second. The IDs and numbers of boto3, the JavaScript SDK, rclone and mc were checked against the real programs.

| Abandoned write | Live write | Choice |
|---|---|---|
| A proxy holds it, and another client changes the key, or it is presigned | It is sent after that change, with a slow clock or an old URL | Commit |
| The host's clock is 5 s fast. A proxy holds a PUT for 5 s, past the client's DELETE | A client on that host sends the DELETE. Then its SDK or NTP corrects the clock, and it sends the PUT | Commit. The live PUT and each of its retries would otherwise fail until the DELETE's date, for up to 15 minutes |
| A proxy holds a PUT for 4 s, past the client's DELETE | The host's clock is 4 s slow. After a corrected DELETE, a new process sends an uncorrected PUT | Refuse. A corrected retry passes |
| The first attempt of rclone arrives 1.6 s after its date, behind its retry and a delete | rclone uploads, deletes and uploads the same bytes, with a corrected date | Refuse. The SDKs that number their retries commit |
| A client's kernel retransmits a write to a proxy after an outage, and the FIN behind it is lost again | Another client's change comes first, and then this one sends the write on its idle connection, with a slow clock or an old URL | Commit, after the time that a FIN takes. This is an open bug |
| A client sends a PUT with its own `X-Forwarded-For`, which is held past its DELETE with another address | The peer is a proxy, and forwards the DELETE of one host and then the PUT of another with a slow clock | Refuse, unless `--trusted-proxy` or a header of the shipped configurations says that the peer is a proxy |
| A proxy holds the body while the client deletes the key | One thread uploads slowly while another deletes | Order it before the delete if it can be backdated, and otherwise refuse |

The fast clock is an open bug, with the scenario `fast_client_clock_revives_object`. Refusing only attempt 1 and admitting a numbered retry was rejected on paper.
A first attempt does not show reliably that a retry will follow, and rclone and mc number none. After a correction of its clock, such a prompt client would fail until the date of its earlier change.
Every write that is on time would also need the reads that only late ones take now.

The hope had been to delete the identical retry and its fingerprint, for one comparison of dates. That widens 1.25 s to 2.25 s for rclone and mc too, so it would admit writes that are refused now.
Keeping 1.25 s without the fingerprint was rejected on paper too: the concurrent slow uploads of one client would refuse each other. HAProxy's pause marker could become a
[reported silence](bugs/retransmitted-write-behind-a-proxy.md) once format 5 is no longer served, and the leader's signature dates end with format 4. Until then, the rules remain more than before.
