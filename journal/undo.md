# Undo

## Problem

An application's mass delete had no remedy but a script, or a restore of every bucket. The goal is a million objects in minutes, beside clients,
without destroying a version.

## Options

| Option | Verdict |
|---|---|
| Remove the delete markers and the newer versions | Rejected. It destroys the overwrites, and an undo to the wrong time cannot be corrected |
| Copy each old version, as CopyObject does | Rejected. A million photos are 2 TB, or over an hour at the 430 MB/s of [re-encryption](re-encryption.md), and need 6 TB of space |
| Give the old version a new ID | Rejected. Applications have stored the old ID |
| Add a version that shares the old blobs | Chosen (e3d3302) |

Sharing needs a reference count. Versions share whole lists of blobs, so one row for the first blob is enough, and it exists only while the list is shared.
A counter in the header spares the lookup in an index without such rows. A flag in the manifest would spare it for each version, but would change the manifest's encoding.

Each command names the key's newest version, so a repeat after a lost answer is harmless. A version that is newer than the start of the undo is recognized by its ID,
not by a clock. The state machine refuses the command unless versioning is enabled, because a null version would replace another.

## Result

One virtual machine with 8 cores ran a local cluster, the command and a load of 3,000 requests/s at 60:8. The bucket had a million keys.
Each round first hid all keys with one undo, and then brought them back with another, so each round had two more rows for each key.
The load ran only during the first 12 s of each undo. No request failed.

| Round | Undo of a million deletes | GET p99 alone, beside it | PUT p99 alone, beside it |
|--:|--:|--:|--:|
| 1 | 62 s | 3.9, 9.2 ms | 11, 40 ms |
| 2 | 99 s | 12, 15 ms | 27, 50 ms |
| 3 | 98 s | 8.3, 12 ms | 21, 34 ms |

The rounds were repeated on another such machine with 10,000 requests/s throughout. No request failed.

| Round | Undo of a million deletes | GET p99 alone, beside it | PUT p99 alone, beside it | Worst second of GET, PUT |
|--:|--:|--:|--:|--:|
| 1 | 135 s | 18, 45 ms | 35, 136 ms | 189, 262 ms |
| 2 | 204 s | 17, 27 ms | 43, 81 ms | 224, 264 ms |
| 3 | 238 s | 18, 30 ms | 38, 73 ms | 197, 234 ms |

A dry run took 4.7 s. The command keeps one page of 1,000 rows in flight. More was not tried, because that already meets the goal and the clients' commits wait behind it.

## What the index remembers, and the speed of an undo

A million deletes took 135 to 238 s on a virtual machine with 8 cores that also served 10,000 requests a second.

The index remembers up to four million destroyed versions for about 16 hours, because [deleted keys must leave it](../docs/security.md). For an earlier time,
the undo cannot name every lost key, and says so. A version keeps up to 8 former states of its tags and ACL, within 4 KiB.

## When an undo is incomplete

An undo cannot bring back a version that has expired or was deleted by its ID, so [keep applications from destroying versions](../docs/deploy.md#protect-the-bucket).
It restores all other keys, prints each one that it cannot restore, and exits with 1.

| Label | Meaning |
|---|---|
| `lost` | The version of that time has been destroyed. The key stays as it is |
| `unknown` | The index no longer shows the key's state at that time. The key stays as it is |
| `unknown-attributes` | The content is back as a private object, but its tags and ACL of that time are no longer recorded |

The index remembers destroyed versions for about 16 hours, so an undo to an earlier time cannot name every lost key.
After `restore --accept-loss`, it refuses a time within the lost period, unless you pass `--assume-no-lost-changes`.
