# A paced upload got 503 on a healthy cluster

**Found by** the independent review of [the fix of request dates](late-request-dates.md), which had caused it. No release has it.

**How it showed.** A PUT arrived in writes of 32 KiB every 15 ms, and another PUT of the key was acknowledged a second before its end. It got 503, 3 of 3 times.

**Cause.** Each wait that ended with over 16 KiB lost 10 ms, the resolution of the kernel's ages. Those losses added up to most of the upload.

**Fix.** A wait counts in full unless the bytes may have filled the receive window and the wait is within that resolution. The rounding errors of longer waits
have both signs. Half of `rcv_ssthresh`, which grows with the window, replaces the fixed 16 KiB where it is larger.

**Cost.** The bound can be late by the sum of those rounding errors.

**Test.** `TestPacedUploadIsTheClientsTime`.
