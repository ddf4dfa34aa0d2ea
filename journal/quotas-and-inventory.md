# Quotas and inventories

## What a quota counts

The index already had exact counts of versions. A quota on those alone is void, because an unfinished multipart upload holds up to a terabyte for a week. Its parts now count, so a completion never grows the bucket
and is never refused. The staged blobs of a large PUT or [part](bugs/interrupted-part-is-not-collected.md) do not count. They leave within the grace period,
and counting them would refuse an overwrite in a full bucket only if it exceeds 8 MiB.

Counting the uploads of earlier formats at the upgrade would be one unbounded command. Each is counted when it is next written to.

An undo after a mass deletion doubles a bucket's usage without writing a byte, so it would have failed in any bucket that was over half full. The recovery commands therefore ignore quotas.

## The refusal before the body

A query before each PUT would add a round trip through the leader. A gateway instead keeps a bucket's usage for a second, and uses it only to admit. When the cached usage shows no room,
it asks again, together with the size of the version that the write would replace, so no refusal rests on stale data.

Three writers filled a versioned bucket and removed versions for 100 s, through 22 faults. They got 2,474 refusals, none of 253 samples exceeded the quota, and the final count equalled a listing of versions and parts.

## Where an inventory is read

| Option | Why not |
|---|---|
| Listing | It is not consistent, and the members do the work |
| A pinned view on a follower | It keeps compacted files alive for hours, evicts the block cache, and an election can make that member the leader |
| **A downloaded checkpoint, or a backup** | It needs a host with space for the index, and a timer |

Ten million objects with keys of about 120 bytes, one metadata node, everything on three cores of a loaded machine. The member's CPU time includes 0.07 s for each second in which it is idle.

| Method | Time | The member's CPU time | Output |
|---|--:|--:|--:|
| `mc du`, one run | 369 s | 41 s | |
| CSV, three runs | 44 to 58 s | 4.3 to 6.8 s | 629 MiB |
| Parquet, three runs | 39 to 45 s | 4.1 to 4.7 s | 888 MiB |

For 100,000 objects, CSV took 1.8 to 2.1 s and Parquet 1.4 to 1.6 s. DuckDB read the same count, sum of sizes and hash of the rows from both formats, and `mc du` gave that count and sum.
The profile is flat apart from compression. The index's default cache made the command use 2.7 GB. With 128 MiB it uses 0.75 GB, and is as fast.

In the run with faults, one of 53 runs failed on a single 503. A report on billions of objects takes hours, so each file is now written again for some minutes.
The other 52 each showed an exact prefix of one writer's sequence of keys.

## Keys in CSV

S3 URL-encodes the keys, which already removes quotes, line ends, `=`, `+` and `@`. A leading hyphen remains, and can start a formula, so it is encoded too. A space is `%20` and not `+`, which only some decoders read back.

## Further cases and limits

- On three shared cores, an inventory of 10 million objects took 39 to 45 s as Parquet and 44 to 58 s as CSV, with 750 MB of memory.
- A bucket can have 100 inventories. The format ORC and the fields `ObjectAccessControlList`, `ObjectOwner` and `LifecycleExpirationDate` get 501.
  `ReplicationStatus` and `IntelligentTieringAccessTier` are always empty.
- Each file of a report has its log index in the metadata `x-amz-meta-log-index`. The keys in a CSV file are URL-encoded so that no key can break a row or start a formula in a spreadsheet.
- A multipart upload from before release 0.5.0 counts from its next part or its completion.
- A gateway usually knows of a full quota before the commit, and then refuses the request before it receives the body.
- An inventory is read from a copy of the index, so unlike a listing it sends the metadata nodes no queries.
- An unfinished multipart upload counts as one object, with its complete parts.
