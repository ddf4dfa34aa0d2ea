# A write during a sole member's slow period expired at the next forward step

**Found by** the independent test of recent fixes.

**How it showed.** The member's clock was 300 days fast at `init`, then 3 days slow, and then 40 days fast. A rule of 30 days deleted an object that a gateway with a correct clock
had stored seconds earlier, during the slow period. The release of format 3 kept it.

**Cause.** The limit that [a step leaves behind](wrong-clock-at-init.md) covers timestamps up to a day beyond the member's clock. Later ones were measured at the highest reading ever.

**Fix.** A batch whose time lies between those two bounds gets a limit of its own, which starts at that time. That covers versions, uploads and replaced attributes.

**Rejected on paper.** Extending the step's limit to the highest timestamp. One write during a backward step of 300 days would delay the expiry of all objects of those 300 days.

**Tests.** `TestForwardStepExpiresNothingThatWasWrittenWhileTheClockWasSlow`. `TestWriteDuringABackwardClockStepDelaysNoRule` guards against the rejected design.
