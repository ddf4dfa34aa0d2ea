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
