# One key's XML bodies got those of other keys refused

**Found by** the independent stress test.

**How it showed.** While one key kept 80 slow DeleteObjects bodies arriving, 63 to 73% of another key's got 503.

**Cause.** The pool of 64 MiB did not distinguish keys.

**Fix.** A key may hold at most four times the bytes that stay free. A stalled body is discarded only for a key that holds no more than its own.
Discarding the largest key's bodies instead was rejected, because a complete body cannot be discarded.

**Cost.** A single key can use 51 of the 64 MiB.

**Tests.** `TestFloodingOwnerLeavesRoomForAnother`.
