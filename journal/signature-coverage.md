# A signature determines the effect of its request

## Problem

A Version 2 presigned URL for one object read another one, if the application had signed a file name with line breaks. A URL that signed
`Content-Length: 5` stored 20 MiB when it was sent chunked. A second `Content-Type` header and the newer bucket subresources escaped
Version 2. All four have one cause: two requests with different effects had the same string to sign.

## Options

| Option | Result |
|---|---|
| One check for each reported request | It leaves the siblings below |
| Drop Version 2 | boto3 presigns with it by default, so most Python applications would break. Not tried |
| State the property, search for counterexamples, and close each kind | Chosen |

`TestSignatureDeterminesEffect` signs six operations in four ways, and forms in two. It sends 400 seeded mutations of each to a real
gateway. An accepted mutation must give the original's reply and leave the original's state. Before the fixes it failed for downloads under
Version 2, and for uploads under both versions. The test and a reading of the code gave these siblings:

| Change that kept the signature | Fix |
|---|---|
| Merging `&versionId=V` into the value of `response-content-type`, which then read the current version | A Version 2 subresource may not contain the start of another |
| Splitting a header at a comma. Both versions sign the joined values, and the handler read the first, so a copy of `source,2` read `source` | The server joins repeated headers before anything reads them |
| Adding `x-amz-content-sha256: STREAMING-...` to a URL, so that chunk framing counted toward a signed length | That header must then be signed |
| Dropping a signed metadata header with an empty value | The gateway restores it, because some clients do not send empty headers |
| Adding `?attributes` to a download, or changing a listing's `prefix` | Refused under Version 2, as below |

A wrong guess: the newer subresources could simply be added to the string to sign. botocore does not sign `publicAccessBlock` or
`attributes`, so its requests would have failed with a misleading mismatch, and a URL for one operation would still have served the other.
These operations now refuse Version 2 by name. The check reads the route table, so it covers future subresources too.

## A signed value that is sent as two fields

At first the gateway refused only the request whose value contained a separator. We assumed that the other reading, with two fields, was
harmless, because it names the same key and method. It was not. With boto3's default signer and the template `attachment; filename="NAME"`,
the name `a"&response-content-disposition=inline&response-content-type=text/html&response-z="` made a user's upload inline HTML.

| Option | Result |
|---|---|
| Refuse every parameter after a `response-*` one | Rejected on paper. A disposition with a type or a version ID is an ordinary boto3 URL |
| Refuse a value that ends inside a quoted string | Rejected on paper. Many applications do not escape quotes, so the name can close the string itself |
| Refuse quotes in two parameters, and repeated, unknown or empty ones | Chosen. The template's closing quote has to land in a later parameter, and a valid name without quotes has no `=` |

The cost is one honest request: a quoted file name beside a type such as `text/plain; charset="utf-8"`.

## What remains

Two accepted requests with one signature have one effect. But a signer can be made to sign something that is no valid header: metadata with a line
break, or an unquoted file name with `=`. That request is refused. Its reading as two fields cannot be, because it is byte for byte what boto3
sends for two metadata fields, or for a disposition and a type. It names the same key and method, and can replace no signed field. In an upload it can
add only headers that sort after `x-amz-meta-`, so neither an ACL nor a copy source.

Both versions let the sender choose unsigned standard headers, and Version 4 ignores repeated spaces in a value.

## What the gateway refuses under Version 2

Version 2 omits most query parameters and does not
escape its fields, so two different requests can have the same signature. The gateway refuses what may have been altered in that way:

- A presigned listing gets 403. So do GetObjectAttributes and requests for a bucket's encryption, ownership, policy status or public access block.
- A request gets 400 if a signed value contains a line break or text such as `&versionId=`, or if its `response-*` parameters are repeated, unknown, empty or ambiguously quoted.
- A presigned URL gets 400 if it has user metadata together with tags or a lock, or if it combines a file name with overrides that the name could have injected, such as the type `text/html`.
  The form `attachment; filename="NAME"` may be combined with any type.
