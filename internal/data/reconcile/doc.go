// Package reconcile makes a data node's disk agree with the index: it copies the blobs that the
// node lacks, confirms partitions, and deletes what invariants I5 and I10 allow.
//
// # Goal
//
// After any crash, rollback, move or deletion, the disk ends up with exactly the indexed blobs of
// the partitions that the node holds. The node is told no individual change. It compares its disk
// with the index, so a lost message or a restart costs only time.
//
// # Invariants
//
//   - Heartbeats only schedule work. Every deletion and confirmation rests on a view: one
//     linearizable read of the index that checkView has accepted (I10).
//   - A blob is deleted only below the view's floor, where it can no longer be committed (I4), and
//     only if the view shows that it is not indexed or that the node is no holder and the holders have
//     N verified copies (I5). In the second case an indexed blob needs no floor, and a view in which the
//     node is retired covers all blobs that were stored before it.
//   - A deletion or a copy happens in the step that read its view, and steps never overlap. Copying
//     and deleting therefore cannot race, and a blob that is purged during its copy is found in
//     the deletion log afterwards.
//   - A partition is confirmed only when every indexed blob of it is durable on the disk (I3). A partial
//     confirmation names the lost blobs as exceptions. It releases former owners, and counts as no copy.
//   - The checkpoint is saved only after the deletions that it covers are durable.
//
// # Steps
//
// Step adopts the pending events, plans tasks from them, and runs each job that is due, in the
// order of listJobs. A job handles one page of each of its tasks. Steps start no goroutine and take
// their time and randomness from the Config, so a simulator can drive them.
//
//  1. Losses: revoke the confirmation of each partition with a missing or corrupt blob. The next
//     assignment returns it as a backfill.
//  2. Deletion log: delete the blobs that left the index in a past generation.
//  3. Collection: sweep the generations that have passed the floor for orphans, drop the partitions
//     that have moved away, and every few hours compare all digests.
//  4. Backfill: list the unconfirmed partitions, and fetch the missing blobs within the budget.
//  5. Confirmation: commit the completed backfills in one change of the placement map.
//  6. Checkpoint: save the progress.
//
// # Example
//
// A node restarts with SweptFloor 40 and DeletionCursor 47. The index is in generation 50, with the
// floor at 42. The restart gives the node a new incarnation, so its partition 7 is a backfill.
//
//   - The deletion log of generations 47 to 49 names blob A. The node deletes it.
//   - The backfill compares the digest of partition 7 below generation 40, which matches, so it
//     lists only the blobs from 40 on. Had the disk been rolled back, it would list all.
//   - The page has B, which the disk lacks. The node fetches B from another holder.
//   - The disk has C of generation 41 and D of generation 45, and the page has neither. C is below
//     the floor and is deleted. D may still be committed, and waits for a later sweep.
//   - The node confirms partition 7, sweeps generations 40 and 41 of its partitions, and saves
//     SweptFloor 42 and DeletionCursor 50.
package reconcile
