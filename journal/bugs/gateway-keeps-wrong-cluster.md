# A gateway that started before its members kept using another cluster

**Found by.** The independent test of the fixes to the metadata group.

**How it showed.** `--meta` had three members and one address of another cluster with the same secret and access key. The gateway started
while the three were down. After they had returned, it still gave 404 for their objects and wrote to the other cluster.

**Cause.** The [probe of the entries](stale-meta-entry.md) ran once, and took silence for agreement.

**Fix.** A gateway repeats the probes until most entries belong to its group. If one answers for another group before that, the gateway
rejects every answer of the group that it had chosen, with an error that names the entry.

**Cost.** Up to four probes a second for each silent entry, while at least half of the entries are silent and no members.

**Alternatives and wrong guesses.** Refusing a group to which a minority of the entries belongs would close the remaining window. But
that state is the same as a list whose other members were replaced, with which gateways, data nodes and commands must start. Only a
cluster ID in the configuration could tell them apart.

**A failed attempt.** That refusal was built in 8881f11, with an exception for a list of all members, and the window closed. But once two of three members had been
replaced, no gateway or command started with the former list, although the manual promises that one current member suffices. That outage takes only plain use,
and the old bug takes a wrong entry and a shared secret, so the change was undone. Released clusters keep no addresses of former members that could excuse a silent entry.

**Test.** `TestGroupIsRefusedOnceSilentSeedsAnswerForAnother`, and `TestKnownBugStaleSeedSelectsItsGroupWhileTheOthersAreDown`.
