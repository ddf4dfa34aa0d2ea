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
