# A data node exited if the first `--meta` name did not resolve

**Found by.** The independent test of the system's assumptions.

**How it showed.** The node exited at its start, although the other entries were right.

**Cause.** It chose its interface by the route to the first entry alone.

**Fix.** It uses the first entry that resolves and has a route.

**Test.** `TestDataNodeSkipsMetaAddressThatDoesNotResolve`.
