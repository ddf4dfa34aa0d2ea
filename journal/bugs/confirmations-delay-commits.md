# Commits waited behind the confirmations of a returning zone

**Found by.** An independent run at full size, in which commits took 0.5 to 0.8 s when a zone returned.

**Cause.** Each returning data node confirms its partitions, and a zone has all 65,536. They finish at about the same time, and all their batches entered the log at once. A member applies
one confirmation in about 8 µs, so a client's commit waited half a second behind them. A full restart has three times as many.

**Fix.** The leader admits 8 KiB of batches with a confirmation at a time, or one larger batch. The others wait outside the log. It recognises them by decoding, so older data nodes need no change.

**Cost.** The confirmations of a whole zone take 1 to 3 s instead of 0.5 to 0.8 s, and the status becomes `SAFE` that much later.

**Test.** `TestOnlyConfirmationsWaitForConfirmations` in internal/meta/metanode. [The zone failover](../zone-failover.md#the-confirmations-of-a-returning-zone) has the measurements, the other options and what remains.
