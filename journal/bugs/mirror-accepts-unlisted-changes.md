# `mirror accept` deleted last copies that `held.jsonl` had not listed

**Found by** the independent test of the clients and connectors.

**How it showed.** `object drop-lost` ran while the mirror had a backlog. The status showed no comparison, and `held.jsonl` was empty. After `accept`, 20 of 20 objects were at neither site.

**Cause.** Any lookup began the hold, while the dropped keys waited at the end of the queue. An acceptance ended a hold at once, whatever was still to be examined.

**Fix.** The comparison of such a hold lasts until the log up to that lookup has been examined. No hold of any kind ends during its comparison, and a change that is listed
during the comparison revokes an earlier acceptance.

**Cost.** An operator can no longer end a hold before the comparison has ended.

**Rejected.** A full scan for each `drop-lost` would hold every delete for as long as the bucket takes to compare.

**Test.** `TestAcceptanceCoversOnlyListedChanges`.
