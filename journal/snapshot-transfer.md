# Copying the index to a new member

## Problem

A transfer asked for one chunk of 1 MiB at a time, stopped at 100 MiB/s, and read the whole copy again to verify it. An index of 1.4 TB would take seven hours or more. The goal
was 80% of what the link and the disks allow.

## Decision

Commit 44ce95c copies up to 32 files at once over four connections, and verifies each file while others arrive. The source reads past its page cache. A window of 2 to 32 chunks
follows their queueing delay toward 5 ms, as in LEDBAT. A higher fixed rate was rejected, because it encodes one link's speed. The parts were not measured separately.

| Case | Before | After |
|---|--:|--:|
| `member add` with 1.46 GB on one busy machine, alternating, until the member votes | 17.9; 17.7; 17.7 s | 3.1; 2.5; 2.9 s |
| Between idle virtual machines, where four plain TCP streams carried 127 MB/s | Not measured | 121 MB/s |
| The same transfer, once the host took 1.3 of the receiver's vCPUs | | 47 to 70 MB/s |
| From the leader, at 120,000 lookups/s and 16,000 commits/s, one run each | 41 MB/s, and 23 s to verify | 50 to 95 MB/s, 72 on average |
| From a member that had become a follower, with half that load for the first 30 s | | About 160 MB/s |

The disk of the first row copied the same bytes with `dd` in 1.2 to 1.7 s. The rest of that row is the verification, which reads them again, the install and the promotion.

Under load, the worst second of a transfer and its install had a p99 of 189 ms for lookups and 162 ms for commits before the change, apart from the first seconds after the
generators' start. The second that [an earlier run](index-beyond-memory.md) had seen did not recur. In a profile of the leader after the install, reading old log entries took 2.6% of its CPU time.
After the change, the transfer's worst seconds were 89 and 218 ms. That leader had a slow host, and with another one the commit p99 fell from 150 to between 46 and 66 ms. A follower as the source
looked better on both counts, and [was built later](#a-follower-as-the-source).

## Two faults that the runs found

- **An election during the transfer wasted it.** Only the leader kept the log that follows the snapshot. The receiver installed 14 GB, was offered the next snapshot, and had no room for it.
  Followers now keep what their leader reports (d5a506a). In the repeated run, with two elections, the member voted after one copy.
- **A crash during a rename could leave a file under both names.** A resumed transfer now removes the temporary one.

## A follower as the source

The leader's offer now names the first healthy follower whose applied entry its own log continues (ab3add1). The choice is stable, because only the same source can resume a transfer. The offer also carries
the leader's group and history, and the receiver installs only a checkpoint that they contain. After three failures it asks the leader. The gateways need no rule for this, because a source that answers late loses a share of its lookups.

With the leader as the source, the intervals of one copy had a lookup p99 of 49 to 989 ms and a commit p99 of 77 to 373 ms. That group had a slow host, read through Pebble, and was already at 75 and 95 ms before the copy.
With a follower and [table reads](table-reads.md), the first 50 s of a copy had 15 to 21 and 25 to 29 ms, against 13 and 24 before it. The source was not varied by itself.

That run then ended early: the source keeps the files that its compactions replace, 2.3 GB in 150 s, and its small disk reached the reserve, so the group refused new objects.
A second run is void for its first 110 s, because of [the replayed memtables](table-reads.md#a-wrong-guess-blob-rows). From then on, through the install and the catch-up, its worst seconds were 40 and 71 ms. The manual has the third.

Without load, copies reached 385 of 426 MB/s and 121 of 129 MB/s, which is 90% and 94% of four plain TCP streams between the same machines.

## Further cases and limits

- A new member's download comes from one member, and survives a restart of either. It waits up to 15 minutes for that source, because another means starting over. The node's log shows `remaining_bytes`.
