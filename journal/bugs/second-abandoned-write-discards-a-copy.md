# An acknowledged copy was placed behind a write that had been abandoned before it

**Found by** the independent test of the core.

**Symptom.** Two writes of one key waited for a paused gateway, and were abandoned behind a proxy that hides a close. A copy of 400 MiB to that key began 2 s later at another
gateway. Both writes committed during the copy, and the leader changed. The copy got 200, but the key kept the abandoned content. Release 0.3.0 loses the copy too.

**Cause.** A copy may take effect before a write only if that write's client still waited when the copy began. The index took the write's known index as the proof.
But the gateway raises that index past its own earlier writes of the key, here to the commit of the first abandoned one.

**Fix.** A batch also carries the index that was known at the deadline, if it differs, and backdating uses that one. The copy now gets 503. This needs format 4.

**Cost.** A few bytes in the log for such a command.

**Tests.** `TestRaisedKnownIndexIsAccompaniedByTheIndexAtTheDeadline`, and the case "delayed earlier put with a raised known index" in `apply_backdating_test.go`.
