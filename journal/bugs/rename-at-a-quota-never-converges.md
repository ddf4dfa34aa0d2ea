# A rename at a destination's quota never converged, and the old name stayed public

**Found by** an independent test of [the fix that keeps a renamed object at a quota](quota-loses-renamed-object.md), which caused it.

**Symptom.** A destination had exactly its quota of objects. A client moved a photo from a prefix that a policy publishes to a private one. After two minutes the destination still served the old name to anyone, and lacked the new one.

**Cause.** The delete waited for the upload, which needed the space that the delete would free. The waiting copy got a private ACL, which a policy overrides.

**Fix.** A photostore's refusal states the usage and the quota. If the usage is within the quota and the bucket has no versioning, the upload fits after the delete. The worker of the old name then locks the bucket's uploads, deletes that name,
uploads the new one, and unlocks. Independently, a delete that may have to wait long reads the destination's policy, and proceeds if that publishes the copy.

**Cost.** Such renames run one at a time in each bucket, and its other uploads wait. The destination has neither name between the two requests. If the upload then fails, or the mirror crashes, it is an ordinary retry that competes for the space.
A full destination without versioning can lack both names of an object whose old name its policy published, and the status counts the new one as failed or lagging. It has no room for a hidden copy, so the choice is between publishing a deleted key and
lacking a copy of an object that the source still has. At another store's quota the mirror cannot know whether the upload would fit, so a private old name waits until the operator makes room.

**Rejected.** Deleting after every `QuotaExceeded`, which loses both names above a lowered quota, with versioning, or to another waiting upload.

**Test.** `TestRenameAtAQuotaDeletesTheOldNameOnlyIfTheNewOneFitsOrAPolicyPublishesIt`.
