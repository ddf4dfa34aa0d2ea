# Checks of events, policies, sessions, locks, quotas, inventories and shared copies

These features were built side by side, so the check looked for faults where they meet. It began with a list of the manual's promises and a reading of the code,
and then used boto3, the AWS CLI, mc and rclone on local clusters. The scripts were written for this check and are not in the repository. The findings and their
causes are model-labelled.

## Findings

Each has a test that failed before its fix.

| Finding | How it was found | Fix |
|---|---|---|
| An ID token with `"sub": "alice", "SUB": "bob"` got a session for bob. go-oidc decodes with encoding/json, which ignores case, and an issuer may let users choose custom claims | Altered tokens of a local issuer | A claim that differs from a registered one only in case is refused |
| A session that was denied `s3:PutBucketAcl` created a public bucket, and likewise a locked one | Comparison with Amazon's reference of CreateBucket | Each setting needs its own action |
| A large upload inherited an ACL that a policy had allowed for the tags of the *former* version | Reading `backdating_edits.go` beside `ChecksTags`. It was reproduced in the state machine only | Such an edit forbids the backdating, and the upload is repeated |
| A `Deny` that no request can meet was accepted, such as `s3:DeleteObject` on the bucket's ARN, or `s3:GetObject` with `s3:prefix` | Common mistakes in policies | `MalformedPolicy`. An `Allow` stays valid, because 0.4.0 has stored some, and it grants nothing |
| A bucket's owner shed its quota by deleting the bucket and creating it again | The promise that only an operator changes a quota | Only the owner of all buckets deletes a bucket with a quota. Keeping quotas by name would have needed a table that nothing cleans |
| `restore --until` exited with 0 and left out a retention, if the locked version had been destroyed while an undo's link kept its bytes, or if a shorter retention in the other mode had replaced it | Seven ways to take a lock away, each followed by the command | The lock passes to the version that has the bytes. The other mode is replaced once it has ended, and is a reported failure until then |
| `--size 0.5` removed a quota. `notify add` took an empty broker, the port 99999, and `--ca-file` with an `http` URL | About 55 bad command lines | Errors |

Five behaviours were left as they are, and the manual now states them. A notice of lost events can be repeated with a higher count: one receiver's notices added up to 19,534
for 5,804 missing events. A new audience of a role ends no session. An inventory's destination is authorized only when it is configured. A repeated part above 8 MiB needs
room in the quota. What `restore --until` exports has no lock.

## Under load and faults

Twelve clients with session credentials used 73 keys, some with odd characters, in three buckets: one with Object Lock, one with a quota, and one whose versioning was suspended
and resumed. They sent uploads, multipart uploads, copies within and between the buckets, deletes, tags, holds and deletes of locked versions, in two storage classes and without retries.
The cluster had 12 data nodes in three zones, a grace period of 20 s, and a mirror. One webhook failed 5% of its requests. Another was down half of the time and had a backlog of 50.

Between the faults ran `cold scan`, `undo` and `check-erased`. The 33 faults were kills of the leader, a data node or a gateway, pauses of the leader, and five losses of all
metadata disks with a `restore`. Three runs, the last one after the fixes, had 51,251 operations and broke no promise:

| Promise | Check |
|---|---|
| Every committed change has an event, and a refused one has none | Each recorded write against the 31,284 events. A replay of the events gave exactly the listing of versions |
| Events first arrive in order, and a sequencer is unique | Each arrival |
| An overflow is never silent | Every missing event lay in the period of a notice, and the reported count was at least the true one |
| No locked version is removed | Every delete of one was refused or unanswered, and all 3,979 recorded locks were in the final inventory |
| A copy keeps its bytes after its source is deleted, coded or rewritten | The digest of each download, and of all 10,803 final versions. `fsck` found no dangling object |
| A quota is exact | The final usage against a listing, and against the limit |
| The inventory and the mirror equal the bucket | Each CSV row. The mirror's ETags, sizes, `Cache-Control` and tags |

The load was under 200 requests a second, so this says nothing about the rates in the manual.

## Other checks without a finding

| Check | Result |
|---|---|
| 8,580 requests of 11 kinds of callers to 0.4.0 and to this release, with and without a public policy, in each state of versioning | The same answers, except for two operations that 0.4.0 lacks |
| About 110 kinds of requests under a `Deny` of everything, a session that may only upload, a role, restricted keys and `RestrictPublicBuckets` | None was wrongly allowed |
| Lock headers, the bypass header and STS calls added to presigned URLs of both versions, and to forms | Refused |
| 60 copies of 20 kinds of sources, with other checksums and classes, after the rewrite | The same bytes, parts and checksums, and the same ETags at a mirror |
| A held upgrade beside a gateway of 0.4.0 | Each new feature was refused. After the upgrade that gateway answered 503, and did not ignore a `Deny` |
| A re-encryption, and then `restore --accept-loss` | The lock of a shared copy and a session survived. The receiver got a notice, and higher sequencers |
| Limits of 20 requests and of 1 MiB a second, for 6 s on two gateways | 136 requests and 7.1 MiB, both within the tolerance |

After that restore, `finish-restore` named one blob without a readable key among 4,662, and stopped. A reconstructed fragment has no key, which would explain it, but the cause was not established.

## The cost of the unused features

The main job may lose at most 3% while these features are unused. The commits before them (940b3608) and with them (b83c512c) ran alternately ten times, on an otherwise idle AMD EPYC virtual machine with 32 cores.
Both precede the later speed work of this release. The servers had 16 cores, and both got the generator of b83c512c. No request failed, and no answer was wrong.

```sh
scripts/bench-main-job.sh --photos 20000 --json --concurrency 512 --duration 5s
```

| Pair | Before, requests/s | With them, requests/s | Before, µs of CPU for each | With them, µs | CPU time that the host withheld, s of about 150 |
|--:|--:|--:|--:|--:|--:|
| 1 | 73,719 | 73,217 | 192.6 | 193.0 | 3.4; 2.1 |
| 2 | 75,817 | 77,327 | 187.3 | 184.0 | 1.4; 0.6 |
| 3 | 78,555 | 76,496 | 181.7 | 184.5 | 0.5; 0.5 |
| 4 | 78,974 | 78,280 | 179.3 | 182.3 | 0.3; 1.2 |
| 5 | 74,833 | 74,854 | 186.8 | 191.2 | 2.1; 2.1 |
| 6 | 77,890 | 76,644 | 180.4 | 186.7 | 0.9; 1.1 |
| 7 | 77,318 | 80,110 | 184.5 | 178.0 | 1.8; 0.8 |
| 8 | 80,923 | 77,303 | 175.6 | 185.3 | 0.5; 1.1 |
| 9 | 73,911 | 73,210 | 189.7 | 193.1 | 4.8; 3.0 |
| 10 | 77,066 | 77,959 | 184.9 | 183.5 | 0.6; 0.5 |
| Median | 77,192 | 76,974 | 184.7 | 184.9 | |

Within a pair, the rate changes on average by -0.4%, with a 95% confidence interval of -2.1 to +1.2%. The CPU time changes by +1.1%, with a 95% confidence interval of -0.8 to +2.9%.
The bound therefore holds in this closed loop, although the worst pair lost 4.5% of the rate. The search for the highest rate varies too much to resolve 3%, and was not run.

## Not checked

Kafka, Parquet with another reader, trusted proxies, wrong clocks, the expiry of a session in real time, the expiry of a locked noncurrent version, the alerts, and `object drop-lost`.
