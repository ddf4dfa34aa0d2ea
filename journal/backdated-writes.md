# A large write that a later one overtakes

## Problem

A copy of 288 MiB takes about a second. If a PUT or DELETE of its key arrived after its first 250 ms, the copy got 503 on a healthy cluster:
12 of 12 times. [Arrival times](arrival-times.md) cannot help, because the other request really is later. Behind a proxy that hides a closed
connection, the gateway receives the same bytes whether the copy's client still waits, or has given up and sent that request. So the copy
must not become the current version (I6). It can only fail, or take effect before the later request.

## Options

| Option | Outcome |
|---|---|
| Do not count the time of a healthy copy as delay | Rejected on paper. A client with a timeout of 500 ms would lose the protection that it has today |
| Probe the client with interim responses or leading white space | Rejected on paper. Nothing acknowledges them, and a proxy may buffer or drop them |
| Make the later request wait for the copy | Rejected on paper. A small PUT would take as long as a copy of 5 GiB |
| Answer 409, as S3 does for conflicting conditional writes | Rejected on paper. SDKs repeat a 503 by themselves, so users would see more errors |
| Backdate the write whenever a later one exists | Wrong. See below |
| Backdate it unless a request has seen that it was absent | Chosen. The same 12 copies get 200, and the later request stays in effect |

## What makes it linearizable

The write must have begun before the one that it precedes. A conflict does not prove that, since a gateway's log index can be stale.
The internal upload of an object above 8 MiB does: its ID comes from the same counter as version IDs. That ID also gives the backdated
version its position. A smaller write has no upload, but only a fault or an overload delays it by 250 ms.

The first plan inserted the version below any newer one. Two schedules refute it:

- A PUT with `If-None-Match: *` succeeded, so nothing can precede it.
- A client adds a delete marker, lists the versions, and deletes each by its ID. A version that is inserted after the listing then becomes current.

So each upload has a row that such requests remove. A listing of versions commits that removal before it answers, but only for a key that
has an overtaken upload. Unconditional PUTs and DELETEs read and write nothing more than before. The simulation's oracle checks the position
of each backdated version against the delivered listings and the abandoned requests.

Seed 10000691 then found a third schedule. A stall delayed the creation of the upload, a later DELETE committed before it, and a PUT after it.
The abandoned version came to lie above the delete marker. With versioning, the upload must therefore have been created within the first 250 ms.
With that rule (ca5fcf5), 48,000 seeds with 4,407 backdated writes passed.

An independent review found a fourth schedule, which the simulation cannot draw. Without versioning, a later DELETE leaves no row. If versioning was then
enabled and the key written again, the abandoned version was inserted after that DELETE. A change of versioning now removes the rows of its bucket.

## What still gets 503

No order explains a success if either request has a condition that holds, if the later one changes the tags or the ACL or deletes a version,
or if the versions were listed or the versioning changed in between. A condition that fails now gets 412. A part that a later upload of the same part overtakes is not
backdated either: clients send a part again only after they have given it up.

## After a restore

Salvage ordered a key's uploads by the time of their last blobs. An overtaken write has the later blob, so copy-back made it current, although it had been
backdated or refused. Ordering by arrival would be wrong for a slow client, whose upload does follow the writes that it overlaps. Salvage now uses the rule of I6:
the time of the last blob, but at most 250 ms after the client had sent everything. `TestDelayedUploadIsCopiedBackBeforeTheOneThatOvertookIt` fails without that.
