# A cache that cannot serve a private photo

## Problem

Adding `proxy_cache` to the load balancer's nginx file served a private photo to an anonymous client after one signed GET, and signed HEAD requests got 403,
because nginx turns them into GETs. A photo service needs a cache, so users would make that edit themselves.

## Options

| Option | Result |
|---|---|
| One server that bypasses the cache for signed requests | Not built. It must recognize every form of credential: headers, two kinds of presigned query, and encoded parameter names. One omission publishes a photo |
| Cache only responses with `Cache-Control: public` | Not built. The uploader sets that header, also on private objects, and may ask for a year |
| A second server that sends only the path | Chosen. The gateway's answer to an anonymous request is the decision, so nginx needs no knowledge of signatures or policies |
| Purge on events | Not built. Free nginx has no purge, and a lost purge would leave a photo public. A fixed expiry needs no other process |

The expiry is 50 s, so that the promise of one minute also covers a response header that takes 9 s and nginx's whole seconds. Each expiry [transfers the photo again](bugs/cache-validators.md).
Refusals are cached for a second, because that replaces the photo's file, which repeated requests would otherwise keep on the disk.

## What failed

The first version used `proxy_pass` with a path, which makes nginx decode the URL and encode it again. A test with unusual keys then got the object `a b` for the key `a+b`:
nginx had turned `%2B` into `+`, which the gateway reads as a space. A `map` now passes the path as the client sent it, and that is also the cache key.

## The example

Marking a photo public with a tag was the first design of `examples/pipeline`. The worker then reads bytes and tags in two requests, and an overwrite between them publishes the private predecessor.
Version IDs would close that gap, but a visibility in the key is shorter and has no gap. Since copies share blobs, changing it writes no photo bytes.

## The times in full

These times count from the moment at which an object is deleted, replaced or made private. They ignore the object's own `Cache-Control` and `Expires`.

| Copy | Ends after | Setting |
|---|---|---|
| nginx serves it | 1 min | `proxy_cache_valid 200`, plus `proxy_read_timeout` and a second |
| A browser, or a CDN that obeys `Cache-Control`, shows it | 2 min | The row above, plus `max-age` |
| It is on nginx's disk | The first request after that minute, or a day without requests | `inactive` |

That also holds while the gateways are down: nginx then answers with an error, and not with an expired photo. A download that has begun continues.
A refusal is cached for up to 2 s, so a new photo that was requested too early appears that much later.
[`check-erased`](../docs/deletes.md#prove-that-deleted-data-is-gone) does not cover nginx's disk.
