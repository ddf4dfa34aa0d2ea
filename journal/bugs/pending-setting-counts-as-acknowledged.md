# A restore lost a `collection off` that had exited with 0

**Found by** an independent review of the code.

**Symptom.** With all data nodes stopped, `collection off` exited with 0. The metadata disks were then lost. The restore reported every acknowledged change, but collection was on, and would erase what the operator had meant to keep.

**Cause.** The command may commit while the recovery log cannot store the entry, so that the data nodes learn of it before they resume their work. It reported such a pending commit as a success.

**Fix.** The change still takes effect, but the command waits as long as any other for the recovery log, and then fails and says that a restore would lose the change.
The other settings, `open` and `object drop-lost` print the same text as a warning, because their loss erases nothing and admits nobody.

**Cost.** A script that turns collection off while the log nodes are down now sees the exit status 1.

**Rejected.** No restore can keep the change, since no surviving disk has it. Turning collection off after every exact restore would add a manual step to each of them.

**Test.** `TestCollectionIsTurnedOffWhileAllDataNodesAreDown`.
