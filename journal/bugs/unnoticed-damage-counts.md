# SAFE counts damage that nobody has noticed

**Found by** the design of the oracle for `SAFE`, which had to exempt it. It is open.

**Symptom.** A copy with a flipped bit counts until a read, the scrub or `fsck --deep` meets it.

**Why no fix is possible.** Take two runs that differ only in a bit that flips on one disk after its last read. No process gets a different input until
that sector is read again, so the status is the same in both. It can be right in the damaged run only if it never says `SAFE` in the healthy one.
Reading everything for each status would take days, and a bit could still flip behind the reader. A disk that is rolled back under a stopped process
is the same case until the process misses its heartbeats or registers.

**Experiment.** Both possible mitigations were combined on three data nodes with ten objects: a scrub every second, and a clean `fsck --deep` just before each status.
A copy was damaged between the two commands. The status was `SAFE` in 10 of 10 runs, and the repair followed after 0.8 to 1.5 s. More reading only shortens the interval.

**What bounds it.** `--scrub-interval` bounds the age of each verification. Damage that changes a file's identity or size is found without a read.

**Test.** `TestDamagedCopyCountsOnlyUntilItIsRead` in `internal/data/reconcile`. This is a documented limit, and the status bounds the age of the oldest verification.
