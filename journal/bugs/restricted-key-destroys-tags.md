# A key with `--deny-destroy` destroyed tags

**Found by** an independent test of the clients and connectors.

**Symptom.** The key changed a version's tags nine times. Each change got 200, and `undo` could no longer return the uploaded tags. Nine changes of the ACL did the same. The key could also give a
version the tag of a lifecycle rule with a short expiry.

**Cause.** A version keeps 8 former states, and the ninth displaces the shortest. The restriction checked only that the bucket has versioning.

**Fix.** From format 6 on, the index refuses such a key's change of tags if it would displace a state, or make a further rule for noncurrent versions match. A change of the ACL, by any key, displaces no state
with removed tags.

**Cost.** Such a key changes one version's tags at most 8 times, until a lifecycle rule expires the former ones. If all 8 states have removed tags, changes of the ACL keep their longest state as a ninth.

**Tests.** `TestKeyWithoutDestructionDisplacesNoFormerTags` and `TestKeyWithoutDestructionSelectsNoRuleThatExpiresVersions`.

**Rejected.** Refusing the change of an ACL too, since an application must always be able to make a photo private. An unbounded history, which every lookup of the version would carry.

**Correction.** The first fix had no ninth state. An independent test showed that `undo` then could not take back a public ACL after eight changes of a tag.
The test is `TestACLChangeKeepsTheLongestStateBesideTheRemovedTags`.
