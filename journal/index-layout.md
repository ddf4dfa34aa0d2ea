# The layout of the index

## Problem

One Raft group holds 2 billion manifests, at no more than 150 bytes each. A lookup and a LIST page must cost the same whatever else the
bucket holds, and every rule of I1, I2, I4 and I6 is decided at apply, identically on every member.

## Decisions

**Two tables of versions.** The newest version of a key is in one table, and older versions and delete markers are in another. With one
table ordered by key and version, a lookup would be a seek that cannot use bloom filters, and a listing would step over every delete
marker. The price is a second write when a version is superseded, and a merge of two cursors for ListObjectVersions.

**A hand-written manifest encoding,** with a dictionary of 19 common header strings. The benchmark's photo has a 55-byte key with a UUID,
a CRC-64 checksum, two headers and one blob. With its blob row it takes 145.1 bytes at 1 million objects, 144.0 at 10 million and
142.2 at 100 million. The bulk loader writes a log index of one byte, where a live index has four or five, so real use adds about 4 bytes.

**A blob row never changes.** The first sketch kept the state (staged, live, doomed) in the row. The state is instead implied by which other row
names the blob, so a delete writes one queue row for its whole batch and not one for each blob.

**I6 without tombstones.** A write leaves its log index in the manifest. Every other change records it in one of 262,144 hashed slots.
A collision costs a retry and never a wrong answer. At the commit ceiling on 10 million keys, 4,289 of 1,550,499 commands (0.3%) were retried for a conflict.

**A replicated uptime.** A timer of one generation (112 s) on the leader never fires if leaders change more often. The leader instead commits its
monotonic time every second, and a generation ends when enough has added up. Lifecycle rules need the wall clock. That clock follows the uptime,
never exceeds the leader's clock, and jumps forward only as far as the timestamp of a gateway agrees.

**No filters in the last level,** until [a measurement](index-beyond-memory.md) brought them in. At 10 bits a row they would take 5 GB at full size, and Pebble reads a table's filter as one block.
This is reasoning, not a measurement. So is the rejection of ordering blob rows by era before partition, which would save at most the
fifth of compaction bytes that blob rows take, and cost a seek for each era in every partition listing.

## LIST after many deletes

`BenchmarkListPage` reads 1,000 entries from a bucket of a million, on a machine that other builds were loading.

| Bucket | Without compaction on demand | First page, with it | Later pages | Compaction ended after |
|---|--:|--:|--:|--:|
| plain | 0.3 ms | 1.2 ms | 0.6 ms | |
| a million common prefixes | 0.8 ms | 2.2 ms | 0.9 ms | |
| behind a million delete markers | 43 ms | 161 ms | 0.4 ms | 1.7 s |
| behind a million keys deleted in order | 53 ms | 140 ms | 0.4 ms | 0.6 s |
| behind a million keys deleted at random | 104 ms | 220 ms | 0.3 ms | 0.9 s |

The guess that Pebble's own compaction of tombstone-dense tables would suffice was wrong: the page was still slow 20 reads later.
A listing that steps over more than 16,384 rows between two seeks now has that span compacted. The first such page still pays for the walk
(93 to 180 ms before the change). Not built: range tombstones, which do not let an iterator skip rows of their own level, and a set of known
empty spans kept by apply, which needs a probe for each delete when keys go in random order.

## What the tests found

The model-based test replays each log with crashes and installs. It found that Install did not sync the directory from which it had moved the
checkpoint, so a crash brought the old name back. The comparison with the reference model found no difference.
