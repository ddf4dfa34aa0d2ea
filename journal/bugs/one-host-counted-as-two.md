# One host counted as two

**Found by** the independent tests of the data plane and of the operator's work.

**Symptom.** A disk joined with a `--rack` that the other nodes of its host lacked, or without theirs. A quarter of the objects then had two copies on
that host, and the status was `SAFE`.

**Cause.** The rack label was part of a host's identity, in the planner and in the count of failure domains.

**Fix.** A host is its name. The planner puts it in the rack of its oldest labelled node, the evidence counts hosts and racks separately, and the status
names a host whose nodes differ. No replicated rule depends on the domains, so clusters that already have such labels are corrected too.

**Cost.** Those clusters move vnodes after the upgrade, and are `DEGRADED` meanwhile. Machines in different racks need different `--host` names.

**Rejected.** Refusing the registration would not correct existing clusters, and would forbid relabelling a host by a rolling restart. Merging the racks
of a cluster on one machine would have ended its spread over the labels, so that case keeps them.

**Tests.** `TestHostWithSeveralRackLabelsHoldsOneCopy`, `TestCopiesOnOneHostWithTwoRackLabelsAreNotSafe` and `TestClusterOnOneHostFollowsItsRackLabels` in `internal/meta/controller`.
