# A reading of the code against its promises

The storage, consensus, client and S3 packages were read against P1 to P6 and I1 to I10.
That reading left out the planner, most of the controller, `fsck`, the load generator or the console.

## Defects

| Defect | Why no test saw it | Fix |
|---|---|---|
| A crash during a snapshot install made a member apply entries that the group had discarded. The install stored the snapshot's commit index first, and the next start clamped it to the end of the old log | The crash test's member had no uncommitted entry | The install stores the earlier commit index |
| After 128 MiB of uploads without `x-amz-content-sha256`, a gateway refused all further ones. The verifier released its buffer when the request's context ended, and the new HTTP loop never ends it | Each package was right under its own assumption | The handler closes the body |
| An abandoned UploadPart could replace its acknowledged retry. An abandoned abort or DeleteBucket could remove later parts (I6) | Only keys and buckets had change slots | Slots for a part, an upload and a bucket's uploads |
| With three of six nodes frozen, a write could wait for its timeout (P6). Each of its three attempts revealed one frozen node | An existing test did, but only in some runs | Attempts that wait only for frozen nodes do not count against the limit. The new test uses 40 clients |
| A header left by a failed write could survive in padding. After a crash, deleting its record would punch a hole into later records | Derived from the code and not reproduced | A failed write seals the segment |
| One unreadable page in a segment without an index file kept a data node from starting | Known | The scan skips the page and the segment is kept |
| `copied_bytes` fell after a leader change | Known | Confirmations record it in the map |
| With all disks full, a PUT waited 4 s for other owners | Known | It fails after one refresh of the map |

A wrong first fix: storing a commit index of zero with the install. The extended test failed again. The member's index was
unsynced since the bootstrap, so it restarted as the sole voter, and with no committed membership change to hold it back, it
elected itself. Raft's check before a campaign needs the stored commit index to keep up with the membership changes in the log.

## Left as it is

A backfill source that freezes holds up the reconcile loop of the nodes that fetch from it for about 6 s, until the transport
gives up. By then the map shows it as down, and it is asked last. Overlapping the steps would remove the delay, but it is their
sequence that keeps copying and deleting apart (I5), and no client request waits for the loop.

## A second reading

This reading covered the Raft driver, checkpoints, the controller, the map changes, the index's housekeeping and commands, the
lifecycle parser, `fsck` and the console. Of the planner it covered only the entry points. It found no path that loses data or
expires a wrong version, and three defects. Each has a test that failed before its fix.

| Defect | Why no test saw it | Fix |
|---|---|---|
| A lifecycle scan expired at most 200 versions of one key: of 1,000, 800 remained. Its own expiries changed the key, so its later steps conflicted | The test allowed 90 scans | After an expiry has taken effect, the scan evaluates the key again |
| Each new leader began the lifecycle scan at the first key. At 2,000 rows every 100 ms, two billion take 28 hours, so daily leader changes kept it from the last keys | Test buckets take a few steps | A term's first scan begins at the first key of an arbitrary table file. Storing the position would have changed the format |
| A checkpoint that a new leader made unnecessary during its transfer stayed on disk until the next restart | The test cluster's transfers take no time | It is released when the applied index passes it |

### Assumptions about libraries and the kernel

The sources are those of etcd raft v3.7.0 and Pebble v2.1.7, and the Linux man pages 6.03. None of the assumptions below was contradicted.

| Assumption | Source |
|---|---|
| Appends complete in order and are durable before their responses. Applies need no sync | `Config.AsyncStorageWrites` |
| `RawNode.Step` accepts `MsgForgetLeader`, which clears the leader unless reads are lease-based | `isLocalMsg`, `stepFollower` |
| `Campaign` does nothing while a committed membership change is unapplied | `hup` |
| `LogData(nil, Sync)` syncs the earlier unsynced batches, and `WithFlushedWAL` is that call | `checkpoint.go` |
| A checkpoint suspends file deletion while it copies. It may include later batches, so the position is read from the copy | `DB.Checkpoint` |
| A cloned iterator sees the data of its original, and pins it. Each apply replaces the pinned one | `Iterator.Clone` |
| `fdatasync` covers the file size but not the name, so the directory is synced separately | fsync(2) |
| `O_DIRECT` needs alignment and promises no durability, so direct writes are page-aligned and synced. The page discourages mixing it with buffered I/O, which a segment does, on separate records | open(2) |
| A punched range reads as zeros, and needs `FALLOC_FL_KEEP_SIZE` | fallocate(2) |

No code uses `SingleDelete`. The man pages do not promise that overwriting part of a sector preserves the rest across a power
loss. Small appends rely on the device for that, as any write-ahead log does.

### Why a metadata node restarts slowly after a write burst

Pebble's `Close` waits for the compactions in progress. `Open` flushes the replayed log, which starts a compaction, and then waits
for that one in `scanObsoleteFiles`. With 2 million objects and 35 s at 26,000 commits/s, on a shared machine, three members took
0.2 to 0.5 s to close the index and 1.5 to 3.5 s to open it. Of the 3.5 s, 2.7 s were one compaction of 119 MB, and the replay took 0.4 s.
The base level holds up to 512 MiB, which at that rate takes about 12 s. The 12 to 16 s seen earlier were not reproduced.
A leader that stops together with its followers also waits 2 s for a successor.

A failed fix: replaying the log in a first `Open` with compactions disabled. A test with blocked compactions showed that opening still
waited. Pebble's concurrency limit cannot be zero, and a smaller base level was not measured, so the wait remains.

## A reading of quorum reads, relays and the format switch

This reading looked for a schedule with a stale answer, and found none. It is an argument, not a test.

| Schedule | What closes it |
|---|---|
| An entry is truncated by a new leader | The table never lowers a value, so the key only falls back to ReadIndex |
| The leader commits under the voters before the answer's | Changes are of one voter, so the majorities intersect. The package's argument had omitted this case |
| A member discards its state during a probe | The status is published before the task that replaces the table, and is checked again after the probe |
| A command changes more than `GetEffect` says | Every case of `applyCommand` and `applyMaintenance` was compared. Those that raise `ConfigVersion` are global |
| A lagging member lowers the known index of I6 | A lower index can only add conflicts |
| A relay loses its connection after forwarding | It passes on its own client's class, "outcome unknown". Its refusals all precede the forwarding |
| A process of format 1 is answered by a member that has not applied the switch | A sealed manifest has a format byte that it refuses |

The same reading compared the tests with those of release 0.1.0. The rewritten tests of the admission gate had dropped a stall of 1.2 s
without refusals, and the bound on a refused request's wait. Both are back, and pass. The scrub's unit test no longer checks repair,
which `TestScrubRepairsCopiesThatNobodyReads` does on real processes.
