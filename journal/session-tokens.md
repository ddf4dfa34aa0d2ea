# Session tokens

## Problem

Forty million phones should each write only to their own prefix. Access keys cannot do that: a cluster has at most 10,000, every member holds them in memory, and each
creation invalidates every gateway's cache. So a session must cost no commit, and still end when its parent key is revoked.

## What signs a token

| Option | Result |
|---|---|
| A key from the cluster secret | A rotation would end every session, or the token would have to name a secret that must then be kept |
| A key of its own in the index | One more secret to create during an upgrade, back up, rotate and restore |
| **The parent key's secret and creation time** | Chosen. The request's lookup reads the parent anyway, so revocation is linearizable at no cost |

The holder of the parent key can therefore make tokens without STS. That gains it nothing, since a session never has more rights than its parent. Nobody is told a role's secret.

The token is signed and not encrypted: it holds only the policy, the names and the parent's ID, which are no secrets from the session. The session's secret is not in it.

## A role is an access key

AssumeRoleWithWebIdentity needs a record with an issuer, an audience and a policy. As a field of an access key with the ID `role/NAME`, it gets the key's cache, revocation,
backup, restore, fair share and limits with no further code. Its policy is read at each request and not copied into the token, so a correction applies at once.

## What keeps a session from growing

- It needs both its parent's and its own policy's consent. AWS lets a bucket policy grant a session more, which is hard to reason about.
- In `aws:userid` and in principals, a session of AssumeRole is its parent. With the session's name in them, as in AWS, a caller could choose a name that escapes a `Deny`.
- A session cannot call AssumeRole. Chaining would need a token that carries every policy of the chain.
- STS accepts only a signature with its own scope that covers the body. A presigned GetCallerIdentity, which some tools hand to a third party, could otherwise get another body.
- An empty `Policy` is an error. A template that failed would otherwise yield all the parent's rights.

## The issuer's keys

go-oidc verifies the token, and finds the key set. Its `RemoteKeySet` is not used: it fetches again for every token with an unknown key, which anybody can send, and it keeps a withdrawn
key until that happens. The gateway fetches at most every 5 s, and trusts a key set for 10 minutes.

## Cost

These were measured on a busy machine.

| Step | Time |
|---|--:|
| Verify a token without a policy, with 200 bytes and with 2,048 bytes of it | 5, 6 and 17 µs |
| Parse a session policy of one statement, once for each gateway while its cache holds it | 32 µs |
| The same before the actions' lower-case names were computed once | 61 µs |
| One AssumeRole with such a policy, in the gateway's CPU time, at 3,300 calls a second from 16 connections | 265 µs |

If each of 40 million phones asked once an hour, that would be 11,000 calls a second, or three cores. A role's variable needs no session policy, so all its phones share one parsed policy.
A cache of verified tokens was not built: it would save 5 µs, and with millions of sessions it would rarely hit.

## Further cases and limits

- STS calls need Signature Version 4 in a header. Parameters such as `PolicyArns`, `ExternalId`, tags and MFA get `NotImplemented`.
