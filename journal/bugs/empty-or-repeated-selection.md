# An empty or repeated argument selected other objects

**Found by** an independent test of operators' input.

**How it showed.** `restore --until --only /`, as from unset variables, took back the changes of every bucket. `--only A --only B` restored only B. Both exited with 0.

**Cause.** An empty value was the same as an absent one, and the parser keeps the last value of a flag. By the same rules, `open --key ""` opened the cluster to every client.

**Fix.** A selection of keys must name a bucket. One check before every admin command refuses an empty text, and a second value for a flag that has no default and holds one value.
The nodes, `dev` and `bench` are exempt, because their flags come in layers of which the last counts.

**Rejected.** Accepting several `--only` would be a new feature, and would leave the other flags as they were.

**Cost.** A script that passed an empty value for an absent one must leave it out.

**Test.** `TestEmptyOrRepeatedSelectionIsRefused`.
