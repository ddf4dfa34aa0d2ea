# The status counted a failed key several times

**Found by** the independent test of the clients and connectors.

**How it showed.** 2,100 keys of a refused bucket gave 4,191 failed changes.

**Cause.** A change and a scan each left a retry, and the status counted retries.

**Fix.** The queue has a row for each failed key, which a start rebuilds after release 0.3.0. The first fix counted in memory, and was still wrong beyond 131,072 keys.

**Cost.** A start reads those rows.

**Test.** `TestFailedCountIsTheNumberOfFailedKeys`, `TestFailedCountIsExactForManyKeys` and `TestFailedCountFollowsRetriesOfAnEarlierRelease`.
