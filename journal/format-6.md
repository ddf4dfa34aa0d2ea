# Format 6

## Problem

Release 0.5.0 shipped with format 5. Stripes, events, policies, sessions, Object Lock, quotas, inventories, shared copies and packed rows were written afterwards, and were still gated on format 5,
as if that were unreleased. A cluster of 0.5.0 has that format already, so the first upgraded process would have used them beside processes that ignore them. Members would have diverged.

## What differed

Replacing each new comparison with format 5 by one with format 6 was the easy part. Reading the whole difference between the two trees found these, which had no gate at all.

| Difference | Effect beside 0.5.0 | Now |
|---|---|---|
| The change log's state had moved to another field of the header, and `TrimChanges` and the query had lost their log number | Other checksums, logs that do not decode, and an undo that sees no destroyed version | The stored form of 0.5.0 in every format |
| `RewriteObject` no longer recorded removed headers, and gateways no longer sent it | Other rows, and a large copy onto itself that writes its bytes again | The rule of 0.5.0 in format 5 |
| A node's flash cache was stored without a zone | Another placement map | From format 6 |
| The acknowledgement of a blob had a second flag | A gateway of 0.5.0 fails the write whenever the upload log is nearly full | From format 6 |
| A late log gave every node a bare heartbeat reply | A data node of 0.5.0 takes it for a whole reply | From format 6 |
| A tail file moved from a failed SSD to the data disk | After a return, 0.5.0 answers from the SSD's outdated file under the same ID | From format 6 |
| Only 0.4.0 counted as outdated | The status would not name a process of 0.5.0 | Every other release does |

Release 0.5.0 can apply `AddStripe`, `AddGroups` and `QueueBlobs`, and can log the changes of a subscribed bucket, but none of its processes proposes any of that.
The three commands therefore need format 6, and the subscription stays deleted. Keeping them would have frozen row layouts that no cluster has.

These differences need no gate. The tables of the last level have larger blocks and Bloom filters, which 0.5.0 reads. A start deletes the stored key filter, which 0.5.0 rebuilds.
A snapshot from a source of 0.5.0 cannot keep its tables across a refresh, so it starts over once and then stops refreshing. A mirror's queue and an archive have not changed.

## Options

| Option | Verdict |
|---|---|
| Keep the new header field, and convert at the rise to format 6 | Two encodings for one value, for no gain |
| Serve only formats 5 and 6 | A cluster of 0.4.0 would need two rolling restarts, and the code for format 4 is tested already |
| Raise a cluster of 0.4.0 to format 5 when the hold is 5 | The hold would then end the way back to 0.4.0. A hold keeps the format that the cluster has |
| Evacuate the tail file in format 5, and forbid the return afterwards | Nothing could enforce that, since 0.5.0 does not look at the data disk's file |

## Checks

- Release 0.5.0 was instrumented once to record every proposal, result and every tenth checksum in its own tests of the index and of undo, and in its simulation. This code replayed 1,695 such logs
  with 134,338 entries, and every result and checksum was equal. 45 of the logs were cut at one of the four commands above, and a log ended at its first snapshot or restore.
- `TestLogOfFormat5GivesTheRowsAndResultsOfItsRelease` keeps a digest that 0.5.0 computed. Its workload includes the leader's own maintenance, so it also covers what this code proposes.
- `test/upgrade` upgrades a running cluster of 0.5.0 under load, returns to it, and lets each release restore the recovery log of the other.
- `test/formats` opens disks, log directories, an archive and a mirror's queue that the binary of 0.5.0 wrote. The earlier archives of "format 5" came from the later code, and were replaced.
  Format 6 gets its archives at its release. An archive that was written now would be outdated by the next change of that format.
- The writer of the archives failed in 3 of 15 runs. It stored five objects of one size in a cluster whose code has four data fragments, and expected a stripe for the first. The object that kept its replicas was chosen by its random blob ID.
  It now stores four.
