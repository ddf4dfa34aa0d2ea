# A former member's error hid why a group was rejected

**Found by** a failure of `TestRestoreOnNewAddressesNeedsTheFormerMembersStopped`.

**How it showed.** A client had the addresses of a stopped member and of the restored one, and no cluster ID. For two minutes it reported only `connection refused` from the stopped one.

**Cause.** The client [rejects a group](half-of-list-selects-other-cluster.md) while half of its list is silent, with an error that names the remedy. A failed read reported the last error of any entry, which could be the stopped member's.
The failure was first taken for a race under load. It was a build from before the local cluster's client had the cluster ID.

**Fix.** The client's rejection of a group takes precedence, until a read succeeds or the same member fails one.

**Cost.** None.

**Test.** `TestFailureOfAFormerMemberDoesNotHideWhyAGroupIsRejected`.
