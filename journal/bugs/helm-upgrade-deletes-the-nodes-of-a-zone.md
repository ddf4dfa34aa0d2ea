# A `helm upgrade` that added zones deleted every node

**Found by** an independent test that recreated public reports about other stores.

**How it showed.** The upgrade exited with 0, deleted both StatefulSets, and created others with new volumes.

**Cause.** The zone is part of a StatefulSet's name, and Helm deletes what a chart no longer renders.

**Fix.** The chart looks up the release's StatefulSets, and refuses values that omit one with nodes. [The manual](../../docs/kubernetes.md#change-the-cluster) says how to replace a zone.

**Rejected.** With `helm.sh/resource-policy: keep`, the former pods would run on outside the release, and also survive `helm uninstall`.

**Cost.** Helm needs the right to list StatefulSets. A tool that applies the output of `helm template` has no cluster to look up, and is not protected.

**Test.** `TestHelmChartRefusesValuesThatLeaveNodesWithoutPods`.
