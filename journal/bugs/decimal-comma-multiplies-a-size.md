# `1,5GiB` meant 15 GiB

**Found by** an independent test of operators' input.

**How it showed.** A node with `--capacity 1,5GiB` joined with ten times its weight. Every size flag and `background cap` had the fault.

**Cause.** The library drops commas as separators of thousands.

**Fix.** A size with a comma is refused, since `1,500` has two readings. `background cap` uses the same parser as the flags.

**Cost.** `1,000GB` must be written without its comma.

**Test.** `TestSizeWithACommaIsRefused`.
