# A gateway crashed at its start under an address-space limit

**Found by** an independent tester.

**How it showed.** The process ended with `fatal error: out of memory` before it served a request.

**Cause.** To request huge pages, every role allocates its whole budget at the start without touching it. That counts against `RLIMIT_AS` and
`RLIMIT_DATA`.

**Fix.** A process with either limit requests no huge pages.

**Cost.** Such a gateway uses about a tenth more CPU time. The limit must still cover the memory that the process uses, and the Go runtime's
reservations.

**Tests.** `TestHeapIsNotAdvisedBeyondAResourceLimit`.
