# A witness of an unconfirmed term fences the newer disks

**Found by** the independent test of recent fixes. Release 0.3.0 has it too.

**How it showed.** All metadata disks were rolled back. The members started, then a gateway, then the data nodes, and the group was fenced without having served.
Back on their newer disks, the members were fenced again, and needed `member resolve`. With the gateway started last, they served.

**Cause.** The empty lookup with which a process finds the leader is answered in an unconfirmed term, with the witness of that term's empty entry.
The gateway presents it to the newer disks, whose log contradicts it.

**Still open.** It is an outage, and loses no data.

**Dropped attempt.** A member that had confirmed no term answered the empty lookup with a witness that named only its group. In the test below, the member
then served on its newer disk. But by the code, the client still adopts that answer's log index as its known index (invariant I6), and no witness ties
that index to a branch any more. If the newer log ends before it, a delayed write could undo a later one, which is worse than the outage.
Withholding the index too could refuse delayed writes after an ordinary restart. The archive and the change log also take their starting positions
from that answer (`RefreshState`), so they would need a confirmed read first.

**Test.** `TestKnownBugWitnessOfAnUnconfirmedTermFencesTheNewerDisk`.
