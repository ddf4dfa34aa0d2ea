# While a member was down, one fast member dated every upload in the future

**Found by** the second independent test of the core.

**How it showed.** One follower's clock was 2 h fast, and the other follower was restarted. Uploads got a `Last-Modified` 2 h ahead, and an `undo`
to a time after them hid all of them.

**Cause.** Of two readings, [the later one](one-host-expires-objects.md) became the minimum of every timestamp.

**Fix.** Every member reads every other's clock once a second. A voter that does not answer still votes on that minimum, with its last reading and the
monotonic time since. The time by which lifecycle rules delete uses only present readings.

**Cost.** Each follower makes one small call to each member every second.

**Without that reading,** in a group of two voters or after the leader's restart, the later clock still won. If the voters' bounds differ by over a second, the leader now reads one
data node on each of up to seven hosts, and a majority of at least two hosts decides. That can delay the first write of such a term by 0.5 s.

**What remains.** Without two such hosts the leader takes the later reading, and no fix is possible. Of two hosts whose clocks differ, either one is fast or the other is slow, and
the readings are the same. Believing the earlier one in the second case lets lifecycle rules destroy new objects, whereas `undo` destroys nothing.
A gateway has no host label, so it may share either clock.

**Tests.** `TestLastReadingOfAStoppedMemberDecidesBetweenTwoClocks`, `TestDataHostsDecideBetweenTwoVotersClocks`. `TestKnownBugFastClockWinsWithoutAThirdReading` shows what remains.
