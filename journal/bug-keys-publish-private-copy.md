# copy-back --keys published private objects

**Found by.** The independent test of the recovery tools.

**Symptom.** A client copied a `copied-private` object with a private ACL. `--keys` made the copy public.

**Cause.** The command trusted the user metadata `salvage-acl`, which CopyObject copies and any client can write.

**Fix.** It publishes only a version that has [its receipt](bug-own-copy-counts-as-changed.md).

**Cost.** It does not publish the versions that release 0.3.0 has copied back. Run `--keys` for those before the upgrade, or set their ACLs with an S3
client.

**Tests.** `TestConfirmedKeysPublishNoObjectThatAClientHasWritten` in test/salvage.
