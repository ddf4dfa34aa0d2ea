# A long release name left the storage nodes without pods

**Found by** an independent test that recreated public reports about other stores.

**How it showed.** `helm install` exited with 0, and Kubernetes refused each pod of a StatefulSet whose name had over 52 characters.

**Cause.** The controller labels each pod with that name and a hash, and a label has at most 63 characters.

**Fix.** The chart refuses such a name.

**Rejected.** Truncating it could give two zones one name.

**Cost.** None, since such a release had no pods.

**Test.** `TestHelmChartRefusesValuesThatLeaveNodesWithoutPods`.
