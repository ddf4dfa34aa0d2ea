# Empty and old disks in the metadata group

## Problem

Raft assumes that a member remembers its votes and its entries. A wiped or rolled-back voter can elect a leader
that lacks a committed entry. Invariant I8 forbids that, and also requires that any honest majority restarts
unaided. A node cannot tell the two cases apart from its own disk.

## Options

1. **A new Raft ID at every start.** It is safe with no detection at all. But while an honestly restarted member
   is a learner, one more failure stops a group that has an honest majority. Rejected on paper.
2. **Compare log indexes with the highest index that clients have seen.** A leader that was cut off under load has
   a long uncommitted tail, so its last index passes the test although it lacks the entry. With this rule planted,
   `TestNoAmnesia` fails. Witnesses therefore carry the term too.
3. **Never vote for a log behind the best one that any peer reported.** That log may end in uncommitted entries. If
   its owner then dies, an honest majority is blocked for good. Rejected on paper.
4. **Chosen: a floor of committed entries, and a temporary rule for the rest.** Entries that someone knows to be
   committed bind every vote permanently; an honest majority always contains them. A peer's longer log binds only
   while that peer answers. Peers store each other's acknowledgements, so a proven rollback leads to a new ID.

A rolled-back member keeps its log and its state under the new ID, because both are valid prefixes. It needs no
snapshot unless the leader's log has moved on.

The leader finds a returning member by probing the address of a silent one, so a node needs no list of peers. One
entry removes the old ID and adds the learner. A joint configuration would keep a voter that can never vote again,
which only makes majorities harder to reach.

## Checking the tests

Each rule was removed in turn from a scratch copy.

| Removed | Caught by |
|---|---|
| The floor, or its term | `TestNoAmnesia` |
| Stored acknowledgements | `TestNoAmnesia` |
| The rule on peers' logs | `TestRollbackDuringPowerCutLosesNothing` |
| The wait for witnesses | At first nothing; now `TestRestartedMemberWaitsForWitnesses` |
| Entering a witness's term | At first nothing; now `TestLateWitnessEndsSupportForOldLeader` |
| No vote in a known term | At first nothing; now `TestRestartedMemberCastsNoVoteInKnownTerm` |
| The log's sync; the state's sync before a truncation | `TestRandomFaults` |
| A read joins only a later round | `TestReadJoinsOnlyLaterRound`, `TestRandomFaults` |
| A sole voter waits for an entry of its term | `TestSoleVoterReadsItsWritesAfterCrash` |

`TestRandomFaults` (crashes, pauses, partitions, stalled disks, loss, wipes and rollbacks) caught none of the
removed I8 rules in its 40 default seeds. The scenario needs several faults in one order, so scripted tests cover it.

## Found by reading the code

- Followers acknowledge to the leader only, so nobody held evidence about a leader, and a rolled-back leader kept
  its ID. The floor kept that safe. Now the applied entry in each report counts as an acknowledgement.
- `init` and `restore` start with one voter and add the others as learners. During a restore that can last an
  hour, in which running gateways could have committed to a single disk (P1). A new group now refuses proposals
  until all its first members vote.

## The resulting rules and thresholds in release 0.5.0

A member cannot tell from its own disk that the disk was rolled back, so it checks at every start. It votes for no candidate whose log lacks an entry that a peer,
a client or a log node knows to be committed. If a peer remembers an acknowledgement that its log contradicts, it rejoins as a learner, as an empty node does.
So if A and B commit a write that C misses, and then A stops and B loses its disk, B and C refuse requests until A returns.

If old disks elect a leader nevertheless, its cold start finds the missing entries, and the members fence themselves. A fenced member records that on its disk,
and neither votes nor answers. A member that holds entries which no client has seen, and which the group has gone on without, discards its index and rejoins.

A member is removed only if the rest have a majority that is reachable, stores a new entry within 0.75 s of its commit, and has had no stalled disk in the last 10 s.

**`member list` shows `slow`.** For 2.5 s, that member has needed over three times as long as a majority of the others, plus 30 ms, to store an entry and to answer.
`photostore status` gives both times: the first points to its disk, and the second to its CPU or network. A slow leader hands over to the fastest member, also after `member transfer`.
If the successor then becomes the slow one, the load is the cause, and it keeps leading for 10 minutes. Members that are all equally slow are not reported.

| Event | Response |
|---|---|
| The leader's process ends | The followers see their connections reset, and elect a successor at once |
| The leader freezes or is cut off | They start an election after 0.25 s, and commits continue after about 0.3 s, also if a second of five members fails with it. For 30 s after a leader was silent and then continued, as on an overloaded host, they wait twice that silence: up to 0.45 s, or 0.6 s if it happens again |
| Many nodes connect at once | A member computes TLS handshakes on at most half of its cores, and the other members' own come first |
| A voter syncs slowly during an election | A candidacy may take 0.6 s. Each further one gets twice as long, up to 9.6 s, until a leader commits an entry |
| The leader's disk makes no progress for 1.5 s, or takes 0.75 s for each of two log writes in a row | It transfers leadership to a member that has done the same work in at most half the time |
| Other files fill the disk completely | The node removes `raft/ballast`, an allocated file as large as its other files, from 8 to 512 MiB and at most an eighth of the free space. Reads and deletes continue in that space, and the gateways refuse uploads before they reach the log. The file returns with the free space |
| A write or a sync fails, as when that space is taken too | The process stops, also during its start, and its log names the error. The sync is never retried |
| All members lose power | Any majority restarts unaided after 3 s, once [enough log nodes](recovery-log.md) have started |
| A member falls behind | The other members keep the log for it, up to an hour of silence and a tenth of the disk. Otherwise they keep 256 MiB |
| The log no longer reaches a member | The member downloads a snapshot from a healthy follower, or else from the leader, and leaves a source that stalls. It needs free space for a second copy of the index, and verifies every block. An interrupted transfer resumes within 5 minutes. Until it ends, the source keeps the files that its compactions replace |
| A member's disk reaches its reserve while it provides a snapshot or a backup | It frees those files before it stops uploads. A snapshot continues with the files that are still current, and a backup fails and must be repeated |
| A majority applies the log more than 0.25 s after the leader | The leader takes writes only as fast as that majority applies them |

A member uses at most `--memory` (default 2 GiB, at least 512 MiB). Half of it is the default of `--cache-size`, or less below 1.6 GiB. A larger
cache adds its difference to the budget. An eighth holds the responses that peers have not read, and a sixteenth each the relayed requests and the listings being read.
Leave the rest of the machine's memory to the page cache. A member turns transparent huge pages off for its process, because they would exceed the budget.
