# An overwrite got an earlier `Last-Modified`

**Found by** the independent tests of clock assumptions and of request histories.

**How it showed.** After an overwrite through a gateway that was 30 s slow, `If-Modified-Since` got 304 and `If-Unmodified-Since` passed.
Without skew, listings showed decreases of 1 to 7 ms, because a batch keeps the time of its first attempt.

**Cause.** The index stored the gateway's time unless it was over a minute slow, and never compared it with the predecessor's.

**Fix.** From format 4 on, a timestamp is at least [the members' time](one-host-expires-objects.md) and that of the key's newest version. After a
version from a faster clock it takes the next whole second, since conditions compare seconds. Doing so for each write was rejected on paper:
a hot key would gain a second for each. It happens once in each second of the uptime.

**Cost.** Three header fields. A key that a fast gateway wrote keeps a time in the future until the clocks reach it. Two writes within about a second can
still have equal dates. A [deleted predecessor](deleted-date-is-forgotten.md) needed a further fix.

**Tests.** `TestOverwriteGetsALaterSecondWhateverTheGatewaysClocks` and `TestTimestampOfAHotKeyDoesNotOutrunTheClocks`.
