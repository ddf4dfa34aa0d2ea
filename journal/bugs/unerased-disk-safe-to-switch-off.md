# A disk that had erased nothing was "safe to switch off"

**Found by** independent tests of the storage, and of a week of operation by the manual.

**Symptom.** `node retire --wait` and the status printed the same words for an erased node and for one that was down, was paused for a few seconds, or ran while collection was off.
The status then advised `node forget`, after which `check-erased` passed while that disk held the photos and the data key.

**Cause.** A node reported only that it still had something to erase, and cleared that also when it could not. The leader took a node that was down for one that had finished.

**Fix.** A retired node reports that it is erased once its disk, logs and caches are, and otherwise the failure that prevents it. Only that report makes the status, `node retire --wait` and `node forget` call it erased.
Every other retired node is "not erased" or "not known to be erased", with the cause and what to do with its devices. The wait also outlasts an absence of up to 20 s, so that a brief pause ends with the erasure.

**Cost.** The report is not stored, so an erased node that was stopped before an election, and a node of 0.5.0, are not known to be erased. Retiring a node that has just stopped takes up to 20 s longer.

**Option that was rejected.** Waiting for the repair delay would hold up the retirement of a crashed node for minutes. Failing the command would break the status's own remedy for a dead node.

**Tests.** `TestRetirementSaysWhetherTheDiskWasErased` in `test/rebalance`, and `TestRetirementWaitsBrieflyForANodeThatGoesDownBeforeItsErasure` in `cmd/photostore`.
