# Raising the format of a running cluster

## Problem

Sealed blobs, new commands and quorum reads must not be used while a process of release 0.1.0 runs. Its
members ignore unknown fields, so they would diverge, and its gateways would send ciphertext to clients.

## Options

| Option | Verdict |
|---|---|
| A command that the operator runs at the end | Forgetting it leaves new photos unencrypted, so the default would not be safe |
| A version field in every heartbeat and report | Three messages and three registries, and gateways are in no durable list |
| The ALPN name of each connection | Chosen. Every running process calls the leader at least every few seconds, so one timestamp in the server covers all roles and the admin commands |

The leader raises the format after 20 consecutive checks, half a second apart, without a call from an older
release, with every member up, and with no data node down that is expected back. It cannot know of a stopped
gateway, so the members refuse older processes afterwards, with an error that says so.

## Lifecycle rules without a filter

Release 0.1.0 accepted a rule with neither `Filter` nor `Prefix`, and applied it to the whole bucket.

| Option | Verdict |
|---|---|
| Keep such rules, and warn in the changelog | Whoever misses the warning goes on losing objects |
| Ignore them in the scan | GetBucketLifecycle and `x-amz-expiration` would promise an expiry that never comes |
| Set their status to `Disabled` when the format rises | Chosen. A rule that was meant costs disk space until it is stored again, which can be undone |

A rule that only aborts uploads stays enabled. The members must agree with release 0.1.0 while the format is 1, so the rules act until then.

## Running beside only the previous release

Release 0.4.0 could run beside each of its three predecessors. That took about 50 comparisons with a format outside the state machine,
three more wire protocols, three old binaries in CI, and caused seven known issues that no cluster of one release could have.

| Option | Verdict |
|---|---|
| Drop formats 1 to 3 entirely | Backups and Raft logs are stored data, and their replay needs the old rules |
| Keep serving format 3 until the usual quiet period ends | Every branch in the clients stays for the sake of ten seconds |
| The leader raises a format below 4 before it serves | Chosen. No older process can connect, so there is nothing to wait for |

The clients enforce "before it serves", by refusing a state below format 4. One check there covers reads, commits and heartbeats, and also a
leader of 0.4.0 that still has format 3. The leader therefore proposes the raise directly, since its own client would refuse the state too.

The first version of that check also refused format 0. That is the format of the state which a data node remembers from its disk, so the node
forgot its cluster and its witness at each start. `TestDiskNeverJoinsAnotherCluster` showed it.

Removing the old ALPN names would make an old process report "do both ends have the same cluster secret?". The server therefore still completes
the handshake, and answers each call with the refusal. Clusters of the real 0.1.0, 0.2.0 and 0.3.0 binaries, with 41 objects each, served
3.5 to 3.7 s after a stop and a start with the new binary, returned the same bytes, passed `fsck --deep`, and had format 5 ten seconds later.

## Holding the format

The format rose 10 s after the last restart, so an operator could never watch a whole fleet on the new release and still go back.

| Option | Verdict |
|---|---|
| Always wait for a command | Forgetting it leaves the new protections off |
| A command that stores the hold in the index | The hold is needed while members of 0.4.0 run. They would ignore the field, and their checksums would differ |
| A row that 0.4.0 understands, such as a gateway with a reserved name | 0.4.0 would report a gateway that is down, and an operator would forget it |
| A file on each member, written by a command | It needs an upgraded member first, and a replaced disk loses it |
| A flag and variable of the metadata node | Chosen. It can be set before the first restart, and 0.4.0 ignores the variable |

One member's hold is enough, and every member must answer each check, so a host that lacks the variable or a holder that is down cannot end the
hold. `upgrade finalize` skips only the hold: the state `held` follows the same 20 quiet checks.

The ALPN name still decides whether an old process exists, because it covers mirrors, archives and commands too. The release in the heartbeats
only gives that process a name.

## The cluster's ID

A list of addresses of which only a stale one answers looks like a cluster whose other members were replaced, so no protocol can choose.
The operator must name the cluster. The ID is part of `rpc.Credentials`, which already reach every client, so no role can forget to pass it on.
A check in the TLS handshake was the alternative, but members of 0.4.0 would not make it, and an empty node joins a cluster after its handshakes.

## Keep clusters apart

Two clusters can share a secret, for example after a host was cloned for staging, and a wrong address in `--meta` could then lead a process to the wrong one.
With `PHOTOSTORE_CLUSTER_ID`, every node and command refuses any other cluster, and `init` refuses to create a second one. `photostore status` shows the ID, and a restore keeps it.
