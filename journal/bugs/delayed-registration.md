# A delayed registration superseded a running node

**Found by** a reading of the code during the [work on delayed heartbeats](../delayed-heartbeats.md).

**Symptom.** A registration that timed out and was applied after a later one cost the running node an incarnation, and so its confirmations.

**Cause.** Only the leader compared a registration with the starts and removals before it.

**Fix.** From format 4 on, the change names the epoch of that comparison, and the state machine skips an entry that would undo anything later.

**Cost.** One field in the log.

**Test.** `TestDelayedRegistrationDoesNotSupersedeALaterOne` in `internal/meta/controller`.
