# Slow data disks made every write fail

**Found by.** The independent test of the core. Release 0.3.0 did not have it.

**Symptom.** When each sync took 1.1 s on all data nodes, or 0.7 s under 8 clients, every PUT and DELETE got 503, although it was committed.

**Cause.** A round of [witnesses](unwitnessed-rollback.md) ended after 1 s and discarded later answers. The gateway's repetition began another round, which needed another sync.

**Fix.** A round lasts as long as its commits may wait. It ends early once it has the witnesses that the newest map requires, so that it does not wait for nodes that have
been declared down. Commands that need no witness have their own timeout.

**Cost.** An admin command waits 2 s for stalled data nodes. A commit can wait for four syncs in a row, two in the running round and two in its own, so disks that
need a second for each can still exceed a request's 4 s. Release 0.3.0 gave a slow success there.

**A gap in the first fix.** The independent test of that fix froze one of three data nodes while another restarted. A round called each node once, so it waited for the frozen one
for its whole timeout, and 12 of 18 DELETEs got 503. A late round now calls the nodes again that have neither stored the witness nor a call in flight.

**Tests.** `TestDeleteWaitsForSlowWitnesses` in test/metagroup, and `TestWitnessRoundCallsARestartedNodeAgain` in internal/meta/metanode.
