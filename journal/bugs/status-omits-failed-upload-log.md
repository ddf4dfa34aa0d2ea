# The status omitted a failed upload log

**Found by** an independent test of the storage.

**Symptom.** With a full SSD the status had no line for the node, and its warning of a nearly full disk disappeared too.

**Cause.** The status prints one condition for each node, in the order of a list. That list lacked the condition of the upload log.

**Fix.** The list has it, above the cache and the nearly full disk. There is no cost.

**Test.** `TestFailedUploadLogIsAdvised` in `internal/meta/controller`.
