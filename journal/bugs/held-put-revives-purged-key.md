# A held PUT revived a key whose versions its client had removed

**Found by** an independent test of [the fix for slow uploads](slow-upload-refused.md), which had brought it back. No release has that fix.

**Symptom.** A PUT's body was held. Its client removed every version of the key by its ID 3 s later, and a GET returned 404. The body then arrived, and the PUT and a GET returned 200.

**Cause.** A slow PUT ignored the removal of a version, because both orders leave the same versions. That is linearizable for a client that waits, but a client that has abandoned the PUT sees its deleted key return.

**Fix.** The removal counts like any other change of the client. The mark in the row of a signed change is deleted.

**Cost.** A slow PUT can get 503 if its own client removes any version of the key during the body.

**Test.** `TestSlowPutDoesNotReviveAKeyWhoseVersionItsClientRemoved`.
