# Forked logs and corrupt checkpoints

## Problem

Three tests with real processes failed on release 0.1.0:

| Fault | Result |
|---|---|
| One disk is rolled back while the only other member that knows the last term is down | Two leaders in one term. Raft took their entries for the same ones, and `member verify` found different indexes |
| A member of three restarts on its disk from when it was the only voter | It elected itself at once: 10 of 10 GETs got 404, and every data node deleted blobs |
| All three disks are rolled back | The data nodes waited until the log index passed their own, and then deleted the newer blobs |

All three compared a log index, or a term and an index, without knowing which history it belonged to.

## An identity for the log

| Option | Verdict |
|---|---|
| A hash chain in the replicated record | It detects a fork, but Raft would still match entries by term. An old witness needs the hash at its index, so it needs a table too. The record is part of the state checksum, so members of two releases would differ. Not built |
| A random number in each leader's first entry | Release 0.1.0 stops at an unknown entry kind. Not built |
| Terms partitioned by member ID | A rolled-back member reuses its own term. Not built |
| **Chosen: each election raises the term by a random amount up to 2^32** | Raft's log matching then holds across rollbacks, and voters of release 0.1.0 need no change. The witness keeps its format. The history is one pair for each term, kept outside the replicated state |

etcd's Raft always campaigns for the next term. The driver lets it become a candidate, moves it to a random term with two
local messages, and drops the requests of the skipped term. The alert on frequent elections used the term's growth, and now uses a counter.

## What to do about a fork

Stopping the group at every fork is simplest, but one rolled-back disk must heal unaided. In the first test the lost branch
holds only clock ticks and health changes. Always discarding the minority's branch would erase the only record of acknowledged writes.
So a member scans its log backwards for the last entry that a client may have been told of. If the other history contains that entry,
its branch is disposable. Otherwise both sides fence themselves.

Gateways have no disk, so the members record for them: a request carries its witness, and the fence is written by the member that
receives it. A data node needs no flag of its own, because its stored witness is replaced only by one from a member that has checked it.

`member resolve` reuses the restore path with the member's own state: a new group ID, a new lineage, collection off. An entry
that starts a lineage inside the old group would avoid the snapshots, but fenced members would have to run Raft in order to commit it.

A sole voter now waits 3 s for witnesses at each start. That is the price of the second test for groups of one.

## Wrong first versions

- A comparison with a peer was valid for 2 s of ticks. A paused member counts no ticks, so its comparisons from before the fork stayed valid.
  It is now valid for the term in which the peer reported.
- Heartbeats needed a comparison only if they had a higher term. With 24 seeds that passed. With 240, a resumed leader of the lost
  branch first raised the others' term through a response, and then had its heartbeats accepted: one stale read and several stuck groups.
  A member now requires a comparison from any leader that it neither elected nor has entries from.
- Comparing a witness with a leader's whole log looked stricter. But a later leader can commit an older term's entry that a deposed
  leader lacks, which is no fork. Only committed entries are compared. This one was caught on paper.
- `TestRandomRollbacks` first drew single faults, and 1,000 seeds logged only 25 conflicts. Running a random majority in each
  step logged 871 in 2,000 seeds. Two of those seeds left a member stuck for good, because it ignored a leader whose term was
  below its own. After the fix, 6,000 seeds pass.

## Checking the tests

| Removed from a scratch copy | Caught by |
|---|---|
| The random increment of terms | `TestRandomRollbacks`, and four scripted tests |
| The sole voter's wait | `TestDiskOfSoleVoterRejoinsGrownGroup` |
| The comparison before a message that could hide a conflict | `TestBranchWithoutClientWriteIsDiscarded` |
| The history in a snapshot | `TestLateWitnessOfLostEntryFencesGroup` |
| The term in the release of a read | Nothing: the comparison before heartbeats covers the same schedules. It stays, since it is one condition |

## What stays undetectable

A rollback to just before a commit that no surviving process has recorded leaves the same bytes on every disk as a crash before that commit.
Data nodes saved their witness every 10 s, and the simulation lost blobs in that window when everything crashed. They now save it every
second. Keeping every unlisted blob from before a crash would close the window, but then no power cut's orphans could ever be collected.

## Corrupt checkpoints

One flipped bit in a table of the leader reached a backup and a rejoining member, and both Pebble instances then panicked. The
backup's checksums were computed after the copy, so they certified the damage.

The receiver now verifies every block, with direct I/O. That covers sources of release 0.1.0 and the transfer itself. Evicting
the files from the page cache would also read the medium, but the daily verification would then empty a serving member's cache.
The first version verified the tables and then opened the database. A test that damages each file in turn showed that Pebble takes
a damaged manifest for an interrupted write, and opens it without an error. The manifest's records are now read to the end.

A receiver that finds damage asks the source to verify itself. A corrupt member hands over leadership, and the leader tells it to
discard its state only while the intact members are a majority.
