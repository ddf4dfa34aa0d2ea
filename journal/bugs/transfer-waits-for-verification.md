# A transfer waited without a timeout for its source's verification

**Found by.** A review of the timeouts of snapshot transfers and backups.

**How it showed.** After a corrupt copy, the receiver asks the source to verify its index. If that member's disk hung, the transfer or backup never tried another member.

**Cause.** That call had no timeout, because its end would also have cancelled the verification, which takes minutes for a large index.

**Fix.** The call has the timeout of the other calls, and the source finishes the verification without its caller.

**Cost.** A receiver may copy from the same source again before that has found itself corrupt.

**Test.** `TestFetchEndsWhenTheSourceHangsInItsVerification`.
