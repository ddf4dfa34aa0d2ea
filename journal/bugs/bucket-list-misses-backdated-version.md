# `bucket list` missed a version that was backdated later

**Found by** the independent test of request histories.

**How it showed.** A small PUT overtook a large copy, and `bucket list` counted one version. The copy then got 200 and lay below that PUT.

**Cause.** A count shows that a version is absent, as a listing does, but only the listing forbade backdating.

**Fix.** The answer names the overtaken uploads of all buckets with versioning, and the command forbids their backdating before it prints.
The console and the metrics do not, since they promise no order and would make such copies fail whenever they poll.

**Cost.** Such a copy gets 503.

**Tests.** `TestListingNamesTheUploadsThatCouldChangeItsOrder` and `TestOvertakenLargePutTakesEffectBeforeTheLaterWrite`.
