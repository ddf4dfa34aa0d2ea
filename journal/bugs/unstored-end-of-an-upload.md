# A listing could depend on the unstored end of an upload

**Symptom.** Seed 2680 of 6,000 in the simulation broke I8: a listing of versions omitted an overtaken upload that the stored log still had.

**Cause.** A read names the uploads that may still take effect before what it shows, so that the gateway can forbid that. The abort or expiry of such an upload counted as changing no key, so the read did not wait for its entry.
Had the group been lost at that moment, and the upload's gateway outlasted the restore, a version could have appeared below one that the listing showed. No client's history showed that.

**Fix.** Both commands now count as a change of the upload's key.

**Test.** `TestEndOfAnUploadChangesItsKey`.
