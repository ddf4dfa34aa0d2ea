# Separating the replicated rules from the storage

## Problem

One package held the rules that every member must apply identically, and also the caches, clocks and goroutines that differ between members.
Its transaction type had 85 methods, and one of them read the clock. Nothing stopped a new rule from depending on local state, and the
default simulation ran neither the prefetch nor the stored key filter.

## Decision

Commit 2edc475 split the package. `rows` has the stored format, `apply` the rules, `query` and `maintenance` the readers, and `indextest` the audit.
They read through `rows.Source` and write through `apply.Writer`. A test rejects any import of Pebble, any clock and any `go` statement in the first four.

A separate `store` package was rejected: what remained of `index` would only have forwarded calls to it. The bulk loader stays in `index`, because it
writes Pebble's files. The tests stay there too, since they check the rules through the real storage.

Two checks now cover the local state:

- The metamorphic test (e63f083) replays one log in eleven configurations, with crashes and installs. Each cache and filter is off in one of them, and
  the proposals arrive in groups of 1 to 1,000. Results, lookups and checksums must be equal.
- The simulation (2fbc0f0) derives the key filter's step size from its seed, and runs the steps inside Apply. The 200 default seeds loaded a stored
  filter 810 times, rebuilt one 906 times and prefetched 126,126 times.

## Deleted mechanisms

Commit 286e7c8 deleted the first five, and 8131284 the last. Their code is in 17cd21c. The gains are those of the earlier journal entries.

| Mechanism | Gain by itself | Source |
|---|---|---|
| Listing gaps | A page in 1 ms instead of 47, for some seconds after a million deletes. An error in them would hide keys | [index-bounds](index-bounds.md) |
| Commits of a transaction's segments in the background | None on an idle machine | [apply-path](apply-path.md) |
| Cache of decoded batches | Within the noise. It [returned later](lookup-and-batch-decoding.md) | [apply-path](apply-path.md) |
| Write buffer of 64 KiB for table files | A quarter of the system time of compactions. Without it, their writes are 3.5% of a loaded member's CPU time | [apply-path](apply-path.md) |
| A reader count that followed the measured read time | Never measured. A batch now gets one goroutine for every four rows that miss the cache | [index-beyond-memory](index-beyond-memory.md) |
| Pacing of the heap's growth | None since the heap has a limit | [index-beyond-memory](index-beyond-memory.md) |
