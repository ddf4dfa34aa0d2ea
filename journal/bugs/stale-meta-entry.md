# One stale `--meta` entry selected another cluster

**Found by.** The independent reproduction of known bugs and leads.

**How it showed.** Two clusters shared a secret, and `--meta` had three members of one and an address of the other. A quarter of the
gateways answered 404 and wrote to the other cluster, and a quarter of the `key revoke` commands left the key valid.

**Cause.** The first answer set the cluster.

**Fix.** Before a client adopts its first state, it probes each entry that this state does not list as a member. An entry of another
group fails the read, with an error that names it.

**Cost.** Up to 1 s at the first contact if an entry is silent and no member. If every entry of the intended cluster is silent, nothing
can tell that the one that answers is wrong [until they return](gateway-keeps-wrong-cluster.md).

**Alternatives and wrong guesses.** A majority of the entries cannot decide, because a list may have only one current member.

**Test.** `TestSeedsOfTwoGroupsAreRefused`.
