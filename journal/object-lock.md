# Object Lock, and which clock ends a retention

## Problem

One `mc rm --versions` with an owner's key destroyed a versioned bucket in 0.2 s, and no alert fired. A legal hold was impossible.

## One guard

Every change of a version already passes `checkMutation`, which knows the version that the change destroys. The guard is there, so deletes, lifecycle rules and `drop-lost` meet the same code,
and a later command cannot forget it. A new version takes its lock from the mutation and never from the manifest that it was copied from, so no undo or copy inherits one by accident.

Two places outside the guard still had to know. The lifecycle scan leaves a key to the next scan when one of its expiries has no effect, so one locked version would have kept all older versions of its key forever.
The planner now skips it. And `drop-lost` lists each version before it removes it, so it asks for the index's clock first.

## The clock

| Option | What a wrong clock does | What a stop of the cluster does |
|---|---|---|
| The cluster time | The members and one gateway, fast by a year, end every retention of under a year | Nothing |
| The time of lifecycle rules | The same, and `clock set` moves it | Nothing |
| One compliance clock that advances only with the uptime, and catches up slowly | It shortens a retention by the rate of catching up | It delays every retention, also those that are set later |
| **The date, and an uptime for each retention** | Nothing | It delays the retentions that span it |

These are arguments, not measurements. No reading tells a stop of a month from a jump of every clock by a month, so one of the two must be paid for. A late end costs disk space, and an early one the data.
Each retention therefore stores the uptime at which it has lasted its length, in 4 to 6 more bytes.

By itself that rule would end each retention a little late after every election, and ceph/s3-tests, like any cleanup job, deletes at the date. So the date alone counts while the two measures differ by under a minute.
A minute of slack on the uptime would be simpler, but would let a jump of a year remove a version with 50 s left. Comparing the two measures needs no further state, and a large error then gains nothing.

Two more cases need care. An extension to a later date can be a shorter time once the clock has jumped, so the stored uptime never decreases. And while the cluster time is still ahead after the
clocks were corrected, a new date is already in its past, so the length is measured from the earlier of the cluster's and the gateway's time.

## What was left out

The mirror copies no locks. It keeps no version IDs, so it could place a hold at the destination but never find that version again to remove it.

`drop-lost` keeps a locked version even if no disk has its bytes, because `--force` with stopped nodes would otherwise be a way to destroy one. The price is a partition that stays unverified until the lock ends.

## The alert

The members count deletions as they apply them, and store nothing. A Prometheus counter that first appears with its final value shows no increase, and a bucket can be gone before the next scrape.
So every bucket's counters are exported from zero, and outlive it by at least an hour. Overwrites are counted but raise no alert, since a small bucket with a hot key would fire forever.

## Results

All 39 `test_object_lock_*` cases of ceph/s3-tests (commit 5b39871) pass, unchanged.

For 100 s, clients put versions with compliance retentions of 2 to 25 s and tried to remove them, through 22 kills and pauses of the leader, all members, a gateway or a data node.
Of 2,252 versions, 1,909 were removed, none before its date. None of the 6,044 refusals came after it.

`BenchmarkApply`, batches of 256, CPU time for each PUT in five alternating runs on three cores of a loaded machine. No difference exceeds the noise, and the allocations are the same.

| Bucket | µs |
|---|--:|
| No versioning, before the guard and the quota | 13.2 to 18.1 |
| No versioning, with them | 12.5 to 16.8 |
| Versioning | 15.2 to 17.1 |
| Versioning, a default retention and a quota | 14.3 to 17.3 |

## Locks and the other tools

| Tool | Effect |
|---|---|
| Lifecycle rules | They skip a locked version until its lock has ended |
| [`undo`](../docs/mistakes.md) | It only adds versions, and changes no lock |
| [`restore --until`](../docs/mistakes.md) | It puts back the holds and retentions that were removed after that time, and removes none. It fails for a version that now has a shorter retention in the other mode, until that has ended. A destroyed version that it exports to `salvaged-BUCKET` has its lock there |
| [`check-erased`](../docs/deletes.md) | A hidden locked version makes its bucket a holder, like any other old version |
| [Mirror](../docs/mirror.md) | It copies no locks, because it copies no old versions. Give the destination a default retention of its own. A refused delete can make it copy a small object again |
| `object drop-lost`, `finish-restore` | They name a locked version without bytes, keep it, and exit with 1. Its partition stays unverified until a disk returns or the lock ends |

- A default retention is dated by the cluster time. If that was a year ahead at the upload, the retention lasts a year longer.

## Further cases and limits

- The conditions of a policy see what the request asks for, and not the default retention.
- `object drop-lost` and `finish-restore` keep a locked version that has lost its bytes, and exit with 1.
- A default retention is dated by the cluster time. If that was a year ahead at the upload, the retention lasts a year longer.
- A difference of less than a minute between a retention's date and the group's running time is ignored.
