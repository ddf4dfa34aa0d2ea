# Which mutations a resumed gateway refuses

## Problem

Invariant I6 makes a gateway that was paused drop the mutations that waited for it. Behind a proxy, their clients may have given
up while the socket stays open. The first version refused every mutation that began within 250 ms after a pause of 2 s or more.

`TestGatewayWithAnOldMapFindsMovedObjects` sends a PUT just after SIGCONT. It met that 503, and was changed to retry it.

## Verdict on the changed test

The check was made by a model that wrote neither the test nor the gateway.

The test was not wrong. Its PUT is sent after the resume by a client that is waiting, so I6 gives no reason to refuse it.
The change also made it weaker: during the retries the gateway could fetch the new map, and the accepted PUT then no longer
started from the old one. The gateway was fixed, and the test sends one PUT again, with no retry.

## Options

| Option | Outcome |
|---|---|
| Refuse everything for 250 ms | Safe, but refuses fresh requests |
| Mark the connections that have unread bytes when the pause is noticed | Rejected on paper: their goroutines wake at the same moment and may read first |
| Ask the kernel for the time since the last received bytes (`TCP_INFO`) | Exact for a small request. A large one that filled the receive window continues after the resume and looks fresh |
| That time for bodies of up to 16 KiB, and otherwise the time since the gateway last sent bytes or the connection began | Chosen. It costs one system call, only in the 250 ms after a pause. [Superseded](bugs/late-request-dates.md) |

A mutation now also counts as progress of the process. A busy gateway whose monitor goroutine is late is therefore not taken for
a paused one.

## What was still refused

This rule is superseded. [Arrival times](arrival-times.md) count a pause as delay, and so refuse only a mutation that would undo a later one. The rule had
outlived that change, and refused even an upload whose last bytes were sent after the pause. It now applies only in format 1, which has no other protection.

- A mutation that was in progress when the pause began. It waited, as far as the gateway can tell.
- For 250 ms, a fresh body of over 16 KiB or of unknown length on a connection that had been idle for 2 s.
- A process that gets no CPU at all for 2 s counts as paused, since its clients see no difference.

## A failure of the test with a paused gateway

`TestGatewayPausedPastTheGracePeriodCommitsNoCollectedBlob` failed once, when the harness did not yet wait for a paused process to stop.
At a load average near 50, a process usually ran for 2 to 13 ms after SIGSTOP was sent, and the test resumes a data node at once. With
SIGSTOP delayed by 30 ms, the gateway commits the upload, which is right, and the test waits in vain for its copies to be collected
("hold 6 blobs, expected 3"). Without that delay, the old harness passed 12 of 12 runs. The test had this race, but it is not proven to be the one that failed.
