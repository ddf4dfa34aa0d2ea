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

## What remains

If an application signs a value that contains a separator, the gateway refuses that request. It cannot refuse the request in which the
value is two fields, because an honest signer produces the same bytes. That request names the same key and method. Version 4 escapes its query
and has no such case. Both versions let the sender choose unsigned standard headers, and Version 4 ignores repeated spaces in a value.
