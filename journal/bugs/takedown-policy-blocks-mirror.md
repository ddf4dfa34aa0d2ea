# A takedown policy at the destination blocked the mirror

**Found by** an independent test of the features of release 0.6.0.

**Symptom.** Both sites denied every read of a photo with the tag `state=removed`. The mirror then never deleted or reinstated such a photo, and reported it as failed.

**Cause.** The policy also refuses the mirror's GET and HEAD, with which each of those changes begins.

**Fix.** If such a read gets 403, the mirror takes the existence, size, ETag and time from the listing. Tags and ACLs have their own rights.

**Cost.** The headers and metadata of such a copy are not compared. An overwrite at the source still uploads it.

**Test.** `TestTakedownPolicyAtTheDestinationBlocksNoChange` in `test/mirror`.

**Rejected.** Telling the operator to exempt the mirror's key, since the policy of the manual should work at both sites.
