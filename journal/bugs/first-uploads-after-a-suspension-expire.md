# A lifecycle rule deleted the first uploads after a suspension

**Found by** an independent test of [the fix for a slow host](slow-host-expires-new-uploads.md).

**Symptom.** All machines were suspended for 10 days, and one resumed with a slow clock. The uploads of its first 2 s were dated 10 days early, and a rule of 7 days deleted them within seconds.

**Cause.** The cluster time runs on the monotonic clock, which stands still in a suspension. The index limited ages only from the next reading of the members' clocks on.

**Fix.** The index trusts no timestamp as the start of an age until a later poll of the members' clocks has been reported. Each reading states the cluster time before its poll, and the index keeps the span of the writes since then.
If the time then jumps by more than 15 minutes beyond the uptime, those writes get an age limit. That follows from the log alone, so no election, restart or correction of a clock can lose it.

**Cost.** No write waits or fails. The writes of the last two or three seconds before a stop or a suspension of over 15 minutes age only while the cluster runs, and so expire late.
The index keeps eight limits. After more such stops under load it merges the closest, and the versions between those are late by the later stops too. It needs format 6.

That lateness cannot be avoided without a poll for each write. A slow leader writes the same entry just before a suspension and just after it.

**Rejected.** An earlier fix kept the doubtful stamps in the leader's memory, to spare ordinary stops. An election within 2 s lost them, and a slow leader whose clock was corrected before its next poll doubted nothing.
Refusing writes until the index has the reading does not help a leader that is slow itself.

**Tests.** `TestUploadAfterTheLastPollDoesNotAgeByAJumpOfTheClocks` and `TestReadingConfirmsOnlyTheTimestampsBeforeItsPoll`.

**What remains.** The index keeps eight age limits. Each stop that directly follows a write adds one, and a ninth merges two, which then cover every write between them.
An independent test with twelve nightly stops kept 4 of 12 photos past a rule of 30 days. `TestKnownBugNineStopsDelayTheExpirationOfEarlierUploads` shows it.
Dropping a limit instead would let a rule delete an upload early, and a longer list only postpones the merge.
