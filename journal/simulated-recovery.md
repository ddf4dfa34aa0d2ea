# Simulating the recovery log

## The problem

The simulation of release 0.4.0 had its own commit handler, which lacked the witness round and the rollback check. After a
rollback of several metadata disks it switched its model off, and only required that some blobs survive. So the code with the
most known losses was the code that it did not run, and the histories that mattered most were those that it did not check.

The recovery log promises more: after the loss of any metadata disks, the history stays linearizable. The simulation now runs
`meta/commit`, `data/logtail`, the choice of log nodes, the time stamps and the attempt rule unchanged, and checks that promise.

## When an entry counts

The old oracle added an entry to its model when the first member applied it. A restore may take such an entry back, and a group
on old disks may apply another one at the same index. There were three ways to handle that.

| Option | Why not, or why |
|---|---|
| Undo the model at a restore | The model would follow the product's own claim about where the log ends, and two groups can run at once |
| Count an entry once a response shows it | A read does not say on which entries it depends, so a violation would show only if a restore followed |
| Count an entry once a write quorum of tail files has synced it | Chosen. The oracle sees each append, and needs no statement of a leader |

The oracle keeps all applied entries as a tree, and the counted ones must form one path. Every response names an entry. That
entry must be stored, and the answer must equal the model there. A response above the stored index therefore fails at once,
without a restore. A read whose view goes beyond the stored entries is also repeated on the reference index, which checks
the queries that the model does not know, such as the data nodes' views.

Counting late would have weakened the old checks, because a read may miss an entry that is applied but not stored. So half of
the seeds keep the old bounds, one lost metadata disk and N-1 data disks, and there an applied entry still counts at once.
The other half lose any metadata disks. They roll back no data disk, since nothing can show the rollback of every disk that
knew an entry. They destroy a tail file only while a write quorum and a copy of each frame remain.

The simulated operator does not know what has happened. It runs a restore whenever no leader takes commits, so the refusal
to restore a working group is tested as often as the restore.

## What is not the production code

- `logchain.Keeper` runs on the real clock. A stand-in proposes the same steps, and cuts a segment every 0.5 to 3 s.
- `logchain.Reader` starts goroutines, but changes nothing. It reads a copy of the reachable disks from loopback servers within
  one step. That needed no change to the product, and a seed still gives the same trace.
- The bytes of a checkpoint depend on Pebble's own randomness, so its files stay outside the disks. A small blob stands for them.
- The order of a restore's steps is repeated in `restore.go`. The search, the seal, the checks of the members and the replay are the product's.

## The seal needs a second simulation

In 200 seeds of the whole cluster, a leader was overtaken by a higher epoch three times. The model of the protocol had shown that
some wrong rules fail in only 0.06% of schedules that consist of nothing else. `TestLogProtocol` therefore runs the commit core and
the tail files under an abstract Raft, with three groups at once. Its 200 seeds take about 3 s of CPU time, and begin 1,900 epochs.

It does not wait for a second failure to expose the first. After each append it runs the production search against six random
orders of the nodes, and each must end at or after the last acknowledged entry. With these audits, only one weakened variant needs
a scripted schedule. `resend_before_epoch_start` is the exception in kind: it is caught by a check of the rule itself, and no
lost entry was looked for.

## Planted bugs

`test/plantedbugs/recovery_log_test.go` has 21: the nine weakened variants of the model and a tenth, six responses that depend on an
entry above the stored index, three in restores and cached keys, and two in the attempt rule. `order_by_index` and `fallback_quorum`
failed within 21 seeds, and most others within 10. `seal_only_next_nodes` needed 182. After a later change of the search, 2,000 seeds
missed it, so it has a scripted schedule.

## What it found

| Violation | Cause | Fix |
|---|---|---|
| A restore was refused forever | Two old disks and an empty one elect nobody, and so are never fenced | A group works only if a member can lead. The fault tests found it at the same time |
| A restore was refused forever, after a second loss | The check of the former members added the voters of the old and of the restored group | It counts each group by itself |
| A DELETE counted as stored with no copy | Dead or replaced log nodes counted towards the quorum, and all of them were | The entries are stored again on the next log nodes |
| A read showed entries that one node held | A cold start took the beginning of the last frame as stored, which is false after a gap | The header states what is stored |
| A revoked access key was confirmed | The confirmation of a cached key sent the query for routing hints, which an unconfirmed group answers | It sends a query that waits |
| Raft panicked after a restore | A member was reported as empty while the deletion of its log waited for a slow disk, and that then deleted the new log | It is empty only afterwards |
| A restored member named an older entry than its answer showed | The change table of a new group did not cover its first state, whose end a restore may leave unstored | It does now |

The first oracle copied the product's rule that replaced log nodes count, and still caught the second violation, because it had
seen no append at all. After the fix that rule was deleted from the oracle, which now requires a true write quorum.

A member that returns on a disk from before a restore answers nothing, but does not rejoin the restored group by itself. The
simulated operator starts it on an empty directory.

Of the seeds 0 to 4,699, with 2,400 restores, seed 3350 still fails. A restore onto four members was followed by the loss of two of
them, before the new group had stored a frame. The last frame still lists three members, of which the two survivors are a majority,
so the next restore is refused. Nothing is lost, and the message says to stop them. A fix must probe the members that the survivors
list, and compare each with its own list. Adding them to the old list would hide a real majority of a shorter one.

## Wrong guesses

- A third of the first seeds reported an unstored witness. The audits of quorum reads had sent the applied entry as a client's
  witness, and the commit core believes that a witness is stored. An audit must now send what a client can have.
- Writes need a quorum of log nodes now, and restores take time. So 200 seeds acknowledged 2,900 mutations instead of 4,600, and none
  was backdated. The gateways now send more requests, and some PUTs wait until another has overtaken them.

## Two checks of the former group became one

A change of timing made seed 11 fail like seed 3350: a restore was refused for ever, because two rolled-back members counted as a majority although neither could be elected.
A voter now counts for a candidate only if its own log is not longer, and the check of the former members uses that same function instead of the last frame's member count.
