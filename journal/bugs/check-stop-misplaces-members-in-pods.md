# `node check-stop` did not see the members of the Helm chart

**Found by** an independent test of [the earlier fix](check-stop-ignores-members.md).

**How it showed.** With the chart's labels and one of three members down, `check-stop --host` allowed the stop of a machine with another member. A PUT then got 503.

**Cause.** The chart gave `--host` only to data pods. A member stated its pod's name, which looked like another machine. The manual gave the same advice for other containers.

**Fix.** The chart and the manual give `--host` to metadata nodes too. The line `Can lose` uses the same label.

**Cost.** The label takes effect when a metadata pod is replaced.

**Test.** `TestHelmChartIsValidAndItsPodsFormACluster`.
