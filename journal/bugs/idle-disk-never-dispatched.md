# Background work waited for ever on an idle disk

**Symptom.** In one run of CI, two tests of the blob store hung. The stack dump showed their background operations waiting in the disk queue, and none in the device.

**Cause.** On a contended disk, repair and routine work may not use idle time. The clients' share fell only at a completion or at a call of `TakeSample`, and an idle disk has no completion.
A running data node calls `TakeSample` every second, which hid the fault. The blob store's tests never call it. The hung queues' state was not dumped, so this cause is inferred from the stacks and the code.

**Fix.** The queue starts a timer of its own whenever work waits on an idle disk. `TestBackgroundWorkStartsAfterTheClientsHaveLeft` deadlocks without it.
The fix is later than the [history check](../history-check-of-0.5.0.md) and the measurements of release 0.5.0.
