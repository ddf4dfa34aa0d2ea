# A salvaged bucket lacked the `Deny` statements of its source

**Found by** an independent test of policies.

**How it showed.** The policy of `photos` denied `private/*` to everyone. After `restore --revert`, a key with rights on all buckets read such a photo in `salvaged-photos`.

**Cause.** The bucket was created without a policy, which withholds every grant, but also every denial.

**Fix.** Before the first copy of a run, `salvaged-BUCKET` and `fragments-BUCKET` get each `Deny` of the source's present policy that they lack, with its resources renamed. Their own statements stay, and a dry run changes nothing.
A `*` in the name of the bucket can also match a part of the key. The renamed pattern then denies at least as much. For fragments, a pattern also covers the position after the key.

**Cost.** A `Deny` of deletes protects the copies too, so the operator deletes the policy before the copies. A run fails for a bucket whose statements would exceed 64 KiB.

**What remains.** A role's or session's own policy names buckets, and is not rewritten. A policy that was set after the backup is lost with `--accept-loss`, in the source too. A fragment without tags meets no condition on them.

**Tests.** `TestSalvagedBucketHasTheDenialsOfItsSource` and `TestCopiedDenialsProtectTheCopies`.
