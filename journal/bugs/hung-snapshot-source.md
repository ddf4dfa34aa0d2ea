# A snapshot transfer from a member with a hung disk never ended

**Found by.** The independent test of the core.

**Symptom.** One of three members downloaded a snapshot from the other follower, whose disk then hung. Every PUT got 503 for the 60 s of the test.

**Cause.** The calls of the transfer had no timeout, and the source's keepalives kept the connection open. The receiver ignores the leader's offers while it fetches.

**Fix.** Each call that opens, reads or closes the checkpoint has a timeout of 10 s. The next offer then names a healthy source. The timeout doubles with each
failed transfer that lasted as long, up to 160 s, so that a source that is only slow still completes one. In the tester's case, writes resume after 11 s.

**Cost.** A source that needs over 10 s to create a checkpoint is asked again, and keeps the unused one for up to 5 minutes. One that needs over 160 s provides no snapshot.

**Not covered.** After a corrupt copy the receiver waits, without a timeout, while the source verifies its whole index. A timeout would cancel that verification.

**Test.** `TestFetchEndsWhenTheSourceHangs` in internal/meta/consensus/checkpoint. The doubling has no test.
