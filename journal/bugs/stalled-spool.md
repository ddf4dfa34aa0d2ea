# A stalled spool disk blocks its transfers (a limit)

**Found by** the developers. [Overload shedding](overload-shedding.md) has the symptom and the cause.

**Attempt.** Each write to the spool got a timeout of 1 s, after which its transfer continued in memory. That was built with and without the 10 s in which a failed spool starts no queue.
Both builds end the wait that the unit test shows. But with a stall of 3 s injected into `TestSlowTransfersOfMoreThanTheMemoryBudgetAllSucceed`, both still gave 503, as the unchanged code does.
Bytes that exceed the transfer memory have no other place than the disk. On a loaded machine, the first build also failed that test twice without an injected stall, while the unchanged code passed. So it was dropped.

**Test.** None: it is a documented limit.
