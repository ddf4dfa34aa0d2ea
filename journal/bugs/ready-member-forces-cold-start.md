# A rolling restart that waited for `/readyz` forced a cold start

**Found by** an independent test of the commit path of 0.5.0.

**Symptom.** With one of two racks down, an operator restarted a follower, waited for its `/readyz`, and restarted the leader. PUT and LIST then failed until the rack returned.

**Cause.** A member was ready once it could pass a read barrier. The next leader inherits the confirmation only from voters that have caught up and then received the leader's progress, up to 100 ms later.

**Fix.** Readiness uses the test of the inheritance itself, `remembersConfirmation`. A group that waits for its data nodes stays ready: it has no confirmation to lose, and a script may start the data nodes only after the members.

**Cost.** A member is ready about 0.1 s later, and up to 0.5 s later at a cold start without data nodes.

**Tests.** `TestRestartedVoterIsReadyOnlyOnceTheNextLeaderCanInheritFromIt` and `TestGroupThatWaitsForTheDataNodesIsReady`.
