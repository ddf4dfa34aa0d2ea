# An overloaded gateway served clients that had left

**Found by** the developers' measurement of an overloaded CPU, and reading.

**How it showed.** One of three runs at five times the capacity had not drained after 430 s.

**Cause.** Unknown for that run, whose machine was itself overloaded. Reading found one way for an overload to sustain itself: a read that had waited
for up to 8 s was served even if its client had timed out and sent it again.

**Fix.** A request that has waited for a second gets 503 if its client has closed the connection. The measurement was not repeated, because no idle
machine was available, so it is not known whether this was the cause.

**Cost.** One system call for each such request. A client that half-closes its connection gets 503 after such a wait.

**Tests.** `TestQueuedRequestIsNotServedAfterItsClientHasLeft`.
