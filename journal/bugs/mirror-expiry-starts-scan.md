# An expiry at the destination started a full comparison

**Found by** the second independent test of clients and connectors.

**How it showed.** With the same rule at both sites, the lag jumped to the age of the bucket, and expired objects returned.

**Cause.** The check of the destination samples the oldest object, and took its absence for a loss.

**Fix.** It ignores an object that the source's rules have expired, or expire within the allowed clock skew.

**Cost.** None.

**Test.** `TestExpiryAtTheDestinationStartsNoScan`.
