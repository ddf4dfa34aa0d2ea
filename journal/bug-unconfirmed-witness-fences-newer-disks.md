# A witness of an unconfirmed term fences the newer disks

**Found by** the independent test of recent fixes. Release 0.3.0 has it too.

**How it showed.** All metadata disks were rolled back. The members started, then a gateway, then the data nodes, and the group was fenced without having served.
Back on their newer disks, the members were fenced again, and needed `member resolve`. With the gateway started last, they served.

**Cause.** The empty lookup with which a process finds the leader is answered in an unconfirmed term, with the witness of that term's empty entry.
The gateway presents it to the newer disks, whose log contradicts it.

**Still open.** No fix was built. It is an outage, and loses no data. An unconfirmed term should hand out no witness, but the archive and the change log
take their starting positions from that same answer (`RefreshState`), so they need a confirmed read first.

**Test.** `TestKnownBugWitnessOfAnUnconfirmedTermFencesTheNewerDisk`.
