# The gateway in the simulation

## Problem

Quorum reads moved the proof of P2 into the gateway. The [simulation](simulation.md) had its own gateway, which asked one member
with ReadIndex, sent each command alone and never hedged. It could not have found a bug in the new protocol.

## Design

- `metaclient.Core` holds the known state, the rounds, the cache of the configuration and the commit batches. Its `Environment`
  supplies clocks, timers, calls and one wait. The round scheduler had no goroutine already, so it runs whole, with its timers.
  Extracting only the decisions would have left out the rule that a lookup joins no sent round.
- `dataclient.WritePlan` needed only a source of randomness. A simulated gateway still misbehaves: it sometimes proposes an attempt
  that the plan has given up.
- The keys of a batch were a map, and were released in its iteration order. They are now a slice, so that a seed replays.
- The oracle could no longer require a view as new as the lookup: a confirmed answer may be older if its key is unchanged. It compares
  the answer with its model at the later of the two indexes. The model now has an access key, a bucket document and expired versions.
- **Audits.** A stale read needs one key, one member, one majority and one moment. After every change, and every 100 ms, the oracle takes
  each member that is behind on a key, and runs the production `Round` on that member's answer with every subset of the probes. None
  may confirm it. That is about 75 audits in a seed, for 5.5% of its CPU time.
- The network duplicates no commit request. The client takes a refusal of its only attempt to mean that nothing was applied, which is
  true on TCP. Attempts that time out and arrive late remain.

## Planted bugs

`go test ./test/plantedbugs -timeout 0 -v -plant` compiles each into its check with a build overlay. The figures are failing seeds, of 200
for random seeds and of 10 for a schedule. They vary with any change to the simulation. "Round" is an audit that confirms a stale answer.

| Bug | Check | Failing | Reported as |
|---|---|--:|---|
| A lookup joins a sent round | `paused-gateway` | 10 | Stale key. Random seeds: 1 of 200 |
| One confirmation too few | Random | 152 | Round |
| A change at A + 1 is ignored | Random | 199 | Round |
| A non-voter's probe counts | `removed-voters` | 10 | Round |
| A probe counts once for each address | Random | 146 | Round |
| A probe of another term counts | `longer-fork` | 10 | Round |
| No probe holds the witness | `lost-write` | 10 | Round |
| The cached configuration is used at any version | Random | 125 | Stale configuration |
| A PUT's cached authorization is confirmed at any version | Random | 13 | Stale configuration |
| The probe has a gap below the known index | Random | 196 | Round |
| An entry is recorded only once it is committed | Random | 192 | Round |
| Overwritten entries clear the table | Random | 1 | A probe below an applied change |
| A change of voters changes no key | `removed-voters` | 10 | Round |
| Entries before the start change no key | `restarted-voters` | 9 | Round |
| A snapshot changes no key | Random | 12 | A probe below an applied change |
| Bucket settings; a revocation; any unlisted command changes no key | Random | 105; 51; 131 | Round |
| Lifecycle expiry changes no key | Random | 75 | Round |
| A restarted voter does not catch up | `late-acknowledgement` | 9 | Round |
| The catch-up confirms no read round | `deposed-leader` | 10 | Round |
| It needs no report of the leader; takes any member's | `late-acknowledgement` | 10; 10 | Round |
| It ignores the leader's uncommitted entries; does not wait for the apply | `late-acknowledgement` | 9; 9 | Round |
| A fenced member sends probes | `lost-write` | 10 | Round |
| The status is not checked again after the probe | `discard-during-read` | 10 | Round |
| Another group, cluster or earlier lineage counts; a state is adopted from a log without the witness; an overwriting entry lowers its slot | Unit tests | | |
| A departed client's command is sent | Random | 6 | I6 |
| A delayed command carries the newest index | Random | 14 | I6 |
| A delayed command skips later writes of its gateway | `overtaken-delete` | 8 | I6. Random seeds: none of 200 |
| The refusal of a repeated batch is final | `forgotten-result` | 10 | Applied but refused. Random seeds: none of 200 |
| The timeout of a sent batch is a refusal | Random | 6 | Applied but refused |
| A write ends one acknowledgement early | Random | 200 | The index refuses a write without faults |

The other schedules were written from the proof, before any random run, so their bugs' rates under random seeds are unknown.

Some rules have no stale schedule that we could construct, because other rules cover them:

- A snapshot holds only committed entries, which a majority has recorded one by one. The check is therefore stricter than P2: a probe
  must bound every change that its sender has applied.
- Lowering a slot to the index of an overwriting entry loses nothing, since everything committed precedes that entry. A unit test
  covers it. The simulation catches the tempting variant, which clears the table; its check runs 1,000 seeds.
- Another group, cluster or lineage has other Raft IDs and lacks the witness. Unit tests cover those comparisons.

## Found

No stale answer. The changed traffic found a stalled repair in the disaster `full-racks`, in 1 of 150 seeds. A restart clears a node's
`IsFull` until its next report, and in that interval the controller gave two full nodes a partition. The controller replaced only dead owners, so
the partition kept two copies while other nodes had room. A disk that fills during a repair did the same. A full owner that has not confirmed
is now replaced if its partition lacks a copy. Test: `TestRepairLeavesAReceiverThatBecomesFull`.

## Mistakes

- A simulated caller timed out before its batch, as in production, and so never saw how a late batch was classified. One planted bug passed.
  Half of the callers now wait longer.
- The rule for delayed mutations refused most stalled PUTs before the floor could: 7 rejections below the floor in 200 seeds, down from 20. Half
  of the stalls now count as a slow client's, which gives 28.
- The first form of "needs no report" still asked for the report and waited once it had come, so it passed.
- `longer-fork` failed to fork in 3 of 400 seeds. A report that was still in flight told the restarted members of the newer log.

Since a change of a bucket or an access key names its record, the simulation sends no unlisted command that changes a lookup, so a unit test checks that rule.
The seeds now show the snapshot's bug as a violation of P2, first at seed 45, and no longer as a low probe.
