# copy-back --keys published private objects

**Found by.** The independent test of the recovery tools.

**Symptom.** A client copied a `copied-private` object with a private ACL. `--keys` made the copy public.

**Cause.** The command trusted the user metadata `salvage-acl`, which CopyObject copies and any client can write.

**Fix.** It publishes only a version that has [its receipt](own-copy-counts-as-changed.md).

**Cost.** None. The versions that release 0.3.0 has copied back are [recognized by their blobs](keys-ignore-former-copies.md).

**Tests.** `TestConfirmedKeysPublishNoObjectThatAClientHasWritten` in test/salvage.
