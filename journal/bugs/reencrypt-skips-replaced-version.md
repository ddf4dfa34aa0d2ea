# `data-key reencrypt` left an object under the former key

**Found by** the second independent test of the operator's tools.

**How it showed.** A client copied an object onto itself during its re-encryption. The command exited with 0 and did not list the object.

**Cause.** The copy passed the blobs to a new version. The command took the conflict for a removal, and ended after a pass that re-encrypted nothing.

**Fix.** A pass in which an outdated version disappears is never the last. The gateways of this release store new blobs for such a copy, which had already ended the first symptom. Those of 0.3.0 and `undo` still pass blobs on.

**Cost.** One more pass after such a conflict. The command does not end while a gateway of 0.3.0 overtakes every attempt.

**Test.** `TestRunFindsBlobsThatPassedToAnotherVersion` in `internal/ops/reencrypt`.
