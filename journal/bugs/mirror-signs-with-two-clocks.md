# The mirror signed with two clocks

**Found by** independent tests of the clients and of the assumptions about SDKs.

**Symptom.** With a slow clock on the mirror's host, a key that the mirror had deleted got 503 for each later upload, for the length of the skew.
With a fast clock, and within one second even with a right one, an unanswered PUT revived an object that the mirror had deleted since.

**Cause.** `sendRequest` signs a PUT at the host's time. Deletes, tags and ACLs go through the Go SDK's client, which adds the skew that it reads
from the last `Date` header. The destination compares one client's dates, and the mirror derives its attempt numbers from them, so both took the writes
in the wrong order.

**Fix.** The SDK's correction is off, so every request has the host's time.

**Cost.** None. A host whose clock is over 15 minutes off could not upload before either.

**Test.** `TestEveryRequestIsSignedByTheClockOfTheHost`.

**Rejected.** Correcting the dates of `sendRequest` too. `Date` has whole seconds, so a corrected date can step back by a second between two requests.
