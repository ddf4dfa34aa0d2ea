# A revoked key finished its requests

**Found by** the independent tests of access control and of the known bugs.

**Symptom.** A DeleteObjects and a PUT whose headers preceded `key revoke` destroyed objects 20 s after it. A `--deny-destroy` key likewise
changed tags after versioning was suspended.

**Cause.** Rights were checked once, before the body, and the client decides how long a body takes.

**Fix.** Each command of an authenticated mutation names its access key, and the state machine refuses it unless that key still exists.
The reference includes the key's creation time, so importing the ID again with a new secret revives nothing. A second lookup after the body
was rejected on paper: it costs a round trip, and leaves a window before the commit.

**Cost.** About 35 bytes for each command in the log. The check needs format 4. A download that has begun is not interrupted.

**Test.** `TestAPI/RevocationEndsRequestsInProgress` and `TestAPI/SuspensionEndsRestrictedTagChangeInProgress` in `test/s3api`.
