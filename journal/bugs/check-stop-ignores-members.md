# `node check-stop` allowed the end of the majority

**Found by** an independent test that followed the manual.

**How it showed.** One of three members was down. `check-stop --host` allowed the stop of a host with another, after which every PUT failed.

**Cause.** The command turned a host, rack or zone into data nodes, and asked only about those.

**Fix.** It also counts the voters outside the selected domains, by the rules of the line `Can lose`. It probes each member, because the leader notices a stop only after a second. If even a healthy group would lose its majority, `--wait` fails at once.

**Cost.** A script that restarts only the data nodes on the host of a single member must name them. `--rack` and `--zone` need members whose labels, or whose hosts' data nodes, state that level.

**Test.** `TestStopOfADomainMustLeaveAMajorityOfTheMembers` and `TestHostWithTheLastMemberOfTheMajorityMayNotStop`.

**Rejected.** Assuming that a member without a label is elsewhere, which approves a stop without evidence. A warning with exit status 0, which no script reads.
