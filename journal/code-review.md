# A reading of the code against its promises

A model that had written none of the code read the storage, consensus, client and S3 packages against P1 to P6 and I1 to I10.
It did not read the planner, most of the controller, `fsck`, the load generator or the console.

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

## The two-message read round

With at most three voters, the leader answers a follower's read request from its commit index, without a round of heartbeats.
The argument that this is linearizable:

1. The follower sends the request after the reads have arrived, with its term T. The leader answers only if it still leads in T
   and has applied an entry of T. So both were in T at some time after the reads arrived, and terms never decrease.
2. The two are a majority. A write that completed before the reads under a later leader needed a majority in a later term, which
   includes one of them. So there is no such write, and the leader's commit index covers all others.
3. The leader counts voters in its applied member list. It proposes one change at a time, and only after it has applied the
   previous one, so its log is at most one change ahead. Every majority of that next list also includes one of the two.
4. A late or repeated answer names its round, and releases only the reads that arrived before that round began.

## Left as it is

A backfill source that freezes holds up the reconcile loop of the nodes that fetch from it for about 6 s, until the transport
gives up. By then the map shows it as down, and it is asked last. Overlapping the steps would remove the delay, but it is their
sequence that keeps copying and deleting apart (I5), and no client request waits for the loop.
