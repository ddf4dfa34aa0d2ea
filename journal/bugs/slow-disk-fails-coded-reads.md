# One slow disk failed reads of coded objects

**Found by.** An independent test of erasure coding, before its release.

**How it showed.** One of seven disks took three times as long, which is too little for the state `slow`. At 400 reads a second, coded objects got
`503 SlowDown` while the other six disks were idle.

**Cause.** A gateway decoded around a busy disk only within a budget of 6% further reads, which protects a saturated cluster. It did not ask whether
the other disks were busy.

**Fix.** A read that a disk refuses, or delays by 0.5 s, is decoded outside the budget if enough other fragments are on disks whose reported queues
are at most a sixteenth of that delay. The load that they take over lengthens their queues, and so ends the decoding before they are late.

**Cost.** Each such read takes as many seeks as the code has data fragments, on disks that have the time. A read that is not late runs no new code.

**Alternatives and wrong guesses.** Decoding only after a refusal would leave the accepted reads waiting for up to 2 s, with no time left for other disks.

**Test.** `TestIdleDisksDecodeForAnOverloadedOneWithoutABudget`, and `TestOverloadedDiskDoesNotPassItsLoadToBusyOnes` for the saturated cluster.
