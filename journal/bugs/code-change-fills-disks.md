# A change of the erasure code filled the disks

**Found by** an independent test of erasure coding.

**How it showed.** Twelve disks were 64% full of stripes in the code 7+5. One host was retired, which changes the code to 5+4. Within seconds the disks were full, and the rewrite stopped half done.

**Cause.** The leader queued every stripe of the former code at once. A former stripe stays for the grace period, so the cluster needed the space of both codes.

**Fix.** The leader queues only the stripes that fit into [the budget of the moves](repair-takes-upload-space.md), with the same exception for a rewrite that fits as a whole.
Queued blobs count against it for 3 to 6 s longer, until the reports have their fragments. Groups with an owner that has no room are passed over, so one full disk stops nothing while some group does without it. The status says when the rewrite waits for space.

The limit applies before a stripe is queued, because a queued one counts as damaged, and the rewrite of a damaged stripe has a deadline.

**Cost.** The change takes one grace period for each batch. It waits if the new code does not fit into 90% of the disks. Padding is not charged, and took single disks of 32 MiB to 91%.

**Tests.** `TestCodeChangeQueuesOnlyTheStripesThatFit`, `TestCodeChangeUsesTheUploadReserveIfAllOfItFits` and `TestCodeChangeGoesAroundANodeWithoutSpareSpace` in `internal/meta/stripeplan`.

**Open.** An independent test of this fix found that one disk over 92.5% stops the change if every group of the new code needs that disk, as in a zone with three hosts left. The retirement then waits, and says so. It took 11 s before.
