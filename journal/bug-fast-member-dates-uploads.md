# While a member was down, one fast member dated every upload in the future

**Found by** the second independent test of the core.

**How it showed.** One follower's clock was 2 h fast, and the other follower was restarted. Uploads got a `Last-Modified` 2 h ahead, and an `undo`
to a time after them hid all of them.

**Cause.** Of two readings, [the later one](bug-one-host-expires-objects.md) became the minimum of every timestamp.

**Fix.** Every member reads every other's clock once a second. A voter that does not answer still votes on that minimum, with its last reading and the
monotonic time since. The time by which lifecycle rules delete uses only present readings.

**Cost.** Each follower makes one small call to each member every second.

**What remains.** A group of two voters, or a leader that started after the third member had stopped, has two readings, and takes the later one.
The gateway's clock cannot decide: it agrees with the earlier reading both if the other member is fast, and if it shares a slow host with a member.
Believing it in the second case lets lifecycle rules destroy new objects, whereas `undo` destroys nothing.

**Test.** `TestLastReadingOfAStoppedMemberDecidesBetweenTwoClocks`. `TestKnownBugFastClockWinsWithoutAThirdReading` shows what remains.
