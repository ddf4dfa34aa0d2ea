# `check-migration` passed a photo that had become public through a lost tag

**Found by** an independent test of the clients and connectors.

**How it showed.** Both stores had a policy that publishes photos to one `aws:Referer`, unless they have the tag `state=removed`. The migration lost that tag.
An unsigned GET with that header got 403 at the source and 200 at the target, and the check exited with 0.

**Cause.** The check took equal conditions for equal decisions. Its own unsigned request lacked the header, so both stores refused it.

**Fix.** Where the verdict rests on equal conditions, the check compares the tags that they name.

**Cost.** Two more requests for each object under such a policy.

**Test.** `TestEqualPoliciesNeedEqualTags`.
