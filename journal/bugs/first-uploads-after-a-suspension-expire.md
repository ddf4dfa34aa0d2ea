# A lifecycle rule deleted the first uploads after a suspension

**Found by** an independent test of [the fix for a slow host](slow-host-expires-new-uploads.md).

**Symptom.** All machines were suspended for 10 days, and one resumed with a slow clock. The uploads of its first 2 s were dated 10 days early, and a rule of 7 days deleted them within seconds.

**Cause.** The cluster time runs on the monotonic clock, which stands still in a suspension. The index limited ages only from the next reading of the members' clocks on.

**Fix.** The leader remembers the stamps that it has reason to doubt, and the next reading reports the first of them. The index limits the age of those timestamps if that reading is more than 15 minutes ahead.
Lifecycle rules pause until then. The leader doubts a client's stamp in three cases:

- It has no valid poll, as after a jump of its own clock.
- Its poll is more than 15 minutes ahead of the stamp.
- The next poll shows that the members' clocks have jumped and its own has not. That covers the stamps since the previous poll.

**Cost.** No write waits or fails. In the third case, the uploads of up to a second before the suspension expire late by its length. The report needs format 6.

**Rejected.** Doubting the last second before every jump, which makes uploads late after each ordinary suspension, and soon exceeds the eight limits that the index keeps.
Refusing writes until the index has the reading, which does not help a leader that is slow itself.

**What remains.** The doubt is in the leader's memory for up to 2 s, and a change of the leader in that time loses it, as `TestKnownBugElectionLosesTheDisputeOfASuspension` shows.
A slow leader whose clock is corrected before its next poll notices nothing.

**Tests.** `TestWritesOfASlowGatewayAfterASuspensionAreDisputedUntilReported`, `TestPollThatRevealsASuspensionDisputesTheStampsSinceThePreviousOne` and `TestReadingLimitsTheAgeOfTheUploadsThatItDisputes`.
