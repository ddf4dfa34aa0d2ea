# The status counted a failed key several times

**Found by** the independent test of the clients and connectors.

**How it showed.** 2,100 keys of a refused bucket gave 4,191 failed changes.

**Cause.** A change and a scan each left a retry, and the status counted retries.

**Fix.** The mirror counts the retries of each key in memory. Beyond 131,072 failed keys the count can still be too high.

**Test.** `TestFailedCountIsTheNumberOfFailedKeys`.
