# A write that was held across the end of an upgrade brought back a deleted key

**Found by** an independent review of the places where one mechanism hands over to another.

**How it showed.** In a cluster that was held at format 4, a client signed a PUT, and deleted its key 3 s later. After `upgrade finalize` the PUT arrived, got 200, and the key was back. Without the command it got 503.

**Cause.** In format 4 the leader remembers the dates of signed changes, and from format 5 on the index does. A gateway described a command to only one of the two, by the format that it knew. The index had no row for the delete.

**Fix.** Every command carries its attempt for the index, and every late command is also described to the leader. A change that the index has not recorded was applied in format 4, so its gateway has sent its date to the leader.
This also covers a gateway that learns the new format later than another.

**Cost.** In format 4, log entries carry attempts that are ignored. A late command has a few more bytes in every format.

**Still true.** The dates of format 4 are in the leader's memory, as in release 0.4.0, so a change of the leader forgets them.

**Rejected.** Refusing every late request that was signed before the rise would refuse all writes of a client with a slow clock for up to 15 minutes. Consulting the leader for one attempt period needs a timer,
and gains nothing: a date cannot refuse a request that is signed more than 30 minutes after it was recorded.

**Test.** `TestDelayedRequestUndoesNoLaterOneDuringAnUpgrade` in `test/upgrade`.
