# Proof that deleted data is gone

## Problem

Just after every version of an account had been deleted, `photostore_data_unerased_bytes` was 0 on all nodes, while grep found the keys in 12 segment files
and 6 metadata files. That gauge covers only the last stage. The only proof was grep on every disk.

## Options for the data nodes

| Option | Verdict |
|---|---|
| List every disk and look for orphans, as fsck does | Not built. It takes hours for the target workload |
| Compare each node's position in the deletion log with the time | Rejected on paper. A node moves that position past an expired log before its comparison has ended, so a restart in between would give a false proof |
| Make each node compare its digests now, and then erase | Chosen (a392531, ce74479) |

The index records when each of the last 64 generations ended, and how far deletions had been purged by then. That turns the operator's time into a generation.
An older time uses the oldest record, which only asks for more.

## Wrong guesses

- A backup that is newer than the deletion is not free of it. It copies a member's files, which keep the deleted rows until that member's pass. Members now keep the
  times of their passes, and a backup must have begun after all of them.
- `photostore_index_erased_until_seconds` could be an hour too late, because the record of a completed multipart upload keeps its key for that long. It now stops at the oldest such record.
- A member dated its passes by its own clock. One that was cut off from its group therefore reported an erasure 7 s past a delete that it had not applied.
  A pass now has the time of the member's applied state, and a snapshot, which brings another member's files, cancels the earlier passes (a746ace).
- The [fault schedule](recovery-under-faults.md) found a key in the checkpoint that a member kept for a killed backup. A pass now ends only once the earlier checkpoints are gone.
- A segment of the archive was dated by its last write, up to ten minutes after its first. Its frames now have a time (7271397).

## Mirrors

The first version ignored mirrors, although a delayed or failed delete leaves the photo itself at the second site. A mirror now reports a time before which no task
is left and its files have been rewritten (cc14087). Its lanes are ordered by due time, so the oldest change in them is not at hand. Indexing each task by
its change would double the queue's writes. Instead a pass waits for the last task of each lane in turn, which costs up to a second period of `--delete-delay`.

S3 offers no proof of erasure, and a versioned destination keeps what the source has removed. The destination therefore stays a holder until the operator says otherwise.

## Hidden versions

A version that a delete marker hid before the given time may expire long after it. The first version of the command then reported the erasure at once, although the bytes
were still on the disks, and only its wording excluded that case. With the recommended versioning and expiry, it is the usual case.

The index could record the last removal of a version that was hidden before each time. That was not built: other users' expiries would advance it for 30 days, so an
account whose versions were removed by ID could not be proved erased any sooner. The command instead asks for a second time, and prints a valid one.

On a virtual machine with 8 cores and six data nodes, one check of a bucket with a million keys and 7 million versions and markers took 24 s.

## When each holder clears

| Holder | When it clears |
|---|---|
| `bucket` | When you or a lifecycle rule have removed the old versions, delete markers and salvaged uploads |
| `upload` | When an unfinished PUT has ended, or has been idle for the grace period |
| `copy` | When the gateways have [rewritten the copies](../docs/deletes.md) of deleted objects, which the command makes them do at once |
| `stripe` | One grace period after the [stripes](../docs/erasure-coding.md) with a deleted blob have been rewritten. The command has that done at once, and waits for it up to `--timeout` |
| `grace_period` | About 21 minutes after the delete, by default |
| `data_node` | At once, if the node runs and collection is on. This includes its SSD |
| `replaced_disk` | When you have wiped it and pass `--wiped-replaced-disks`, or `--wiped-unknown-disks` for an `unregistered` one |
| `metadata_node` | Within 4 days by default |
| `event_backlog` | When the [destination](../docs/events.md) has accepted its events, or you have discarded them. The metadata nodes' period starts then |
| `recovery_log` | One checkpoint and one grace period after a member has erased its files |
| `backup` | When the older backups under `--backups` have been removed, and each of those directories has a newer one |
| `restore` | When `finish-restore` has ended. Give a time after it, and after the deletes that you repeated. With a bucket's name: when you have deleted the returned objects again, or pass `--keep-restored-objects` |
| `mirror` | Within a minute, plus up to two periods of its `--delete-delay`. An unanswered write adds 20 minutes and two more periods |
| `destination` | When you have checked the mirror's destination yourself, and pass `--checked-destinations` |

For blobs from before release 0.4.0, the command must read the attributes from the data disks, so give it a prefix.
