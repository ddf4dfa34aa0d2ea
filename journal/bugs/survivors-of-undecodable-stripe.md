# The intact members of an undecodable stripe kept one copy

**Found by.** An independent test of erasure coding, before its release.

**How it showed.** Three of seven disks were replaced at once under the code 4+2. The photos whose own fragments had survived stayed readable, but
no repair gave them parity again, and the loss of a fourth disk destroyed some. Replicated blobs with one copy were repaired.

**Cause.** A repair only reconstructs the missing fragments of a stripe, which needs as many others as the stripe has members. Nothing moved the
members of a stripe with fewer.

**Fix.** The existing rewrite does that, with four changes.

- A backfill that finds too few fragments commits `QueueBlobs` for the fragment, which damages its stripe. Fragments on nodes that are verified,
  or down and not yet dead, count as present, so a network fault or a restart rewrites nothing.
- While a group is unreadable, every rewrite is due. It would otherwise wait an hour for further deletes.
- The encoder writes a rewrite without its unreadable members. Before, one such member failed the stripe, and the leader left it out for 10 s.
  With half of the members lost and a queue of several pages, the survivors could have met lost neighbours in every pass.
- If no group has enough nodes for a full stripe, as when three of seven are dead, each survivor gets a stripe of its own. The encoder draws an ID that
  puts it on N nodes. Its padding keeps it in the queue, so it enters a full stripe when nodes have joined.

A second independent test found that `finish-restore` never ended with such a stripe: it waited for the groups before it turned collection on, and their
rewrite waits for collection. It now turns collection on if there are damaged stripes, every partition is verified, and every unverified group is unreadable.
That loses nothing, because no node deletes an indexed fragment of a group that is at risk.

**Cost.** While a group is unreadable, the rewrites after deletes are not batched. The lost members stay in the queue, and are tried every 10 s
until they are dropped. Their stripe stays damaged as long, so `check-erased` names it, rightly: it holds the survivors' former fragments.
A stripe with one member takes three times its size with 4+2, and six times with 7+5.

**Alternatives and wrong guesses.** Naming a member in the command would damage that member's new stripe at each repetition. Returning the
survivors to replicas would take less space than single members, but invariant I2 forbids it.

**Test.** `TestFinishRestoreEndsWithUndecodableStripes`, `TestUndecodableStripeIsQueuedForARewrite`, `TestQueuedFragmentRewritesOnlyItsOwnStripe`, `TestRewriteDoesNotWaitWhileAGroupIsUnreadable`,
`TestOnlyARewriteContinuesWithoutAnUnreadableMember`, `TestSurvivorsGetAStripeEachOnTooFewNodesForAFullOne` and `TestStripeWithOneMemberAvoidsSlotsOfTheSameNode`.
