# The receiver of a snapshot never left a source with a hung disk

**Found by.** The independent test of the [timeout of snapshot transfers](hung-snapshot-source.md).

**Symptom.** A follower's reads hung, worked slowly for 25 s, and hung again. The transfers timed out after 10, 20, 66, 80 and 160 s, and none used the leader.

**Cause.** A transfer that lasted 60 s counted as progress and reset the count of failures. Once the call timeout had doubled to 80 s, a transfer that moved no byte lasted that long.

**Fix.** A transfer that ends with a timeout never resets the count.

**Cost.** Three timeouts change the source, and lose the copied files, even if the transfers made progress between them.

**Test.** `TestLongTransferIsProgressUnlessItTimesOut` in internal/meta/consensus/replica.
