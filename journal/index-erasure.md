# Erasing deleted keys and metadata

## Problem

No deadline could be stated. In a small cluster the Raft log never reaches the size at which it is truncated, and Pebble compacts
only under pressure. A test finds the caption of a deleted photo in a member's files; after two passes it finds neither key, caption
nor tag on any member.

## Where the bytes stay

| File | Why a full manual compaction misses it |
|---|---|
| Tables of the last level | Pebble moves a table down without rewriting it if nothing overlaps, and a compaction under a snapshot keeps dead rows |
| Write-ahead logs | They are recycled, and a shorter log leaves the old tail |
| Manifests | They name the first and last key of each table, and are replaced only at 128 MB |
| The Raft log | It is truncated by size, not by age |

## Options

| Option | Outcome |
|---|---|
| Copy the live rows into a new database | Needs room for a second index, and a replay of the log. Not built |
| Rewrite each table when it reaches an age | Ordinary compactions keep a tombstone's table young without ever taking it down. Not built |
| Encrypt each row under a key that is then destroyed | Rows are sorted by object key, so that stays in the clear. Not built |
| Compact the key space in chunks of 1 GiB, rewrite the last level's tables that still have dead rows, then flush until logs and manifests are replaced | Chosen. Tables that hold nothing dead and lie under no newer data are not rewritten |

One chunk for each table was the first plan. Each manual compaction also empties level 0 into the base level, so that would have
done so thousands of times in each pass.

The cost of a pass on an index of hundreds of gigabytes has not been measured. The 4 days of the documented deadline are two
intervals, and two more days for the pass itself.

## A manifest's marker could outlive the manifest

The index's property test failed once: after a simulated power loss, the marker named a manifest that did not exist. Pebble v2.1.7 creates
both files and then syncs the directory once, and the erasure makes it start manifests all the time. A test that clones the file system
right after the marker's creation failed at once. The directory is now synced before that creation. It was not seen on a real file system.

## The schedule of the erasure

Each node rewrites its files once
a day (`photostore meta --erasure-interval`): the index at the next pass, and the Raft log at the one after it. A pass works for at most a fifth of the time.
The [checkpoint on the data nodes](../docs/recovery.md) is replaced after each pass, and a node that was down erases after it returns.
