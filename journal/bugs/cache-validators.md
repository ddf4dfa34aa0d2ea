# The nginx cache took a replaced photo for the former one

**Found by** an independent test of the clients and connectors, as two symptoms.

- A photo was replaced with the same bytes and without its location in the metadata. nginx kept serving the former metadata and `Content-Type` for as long as the photo was requested.
- A photo was replaced within the second of its upload. nginx answered `If-Modified-Since` with 304, and a date in `If-Range` with a range of the other photo.

**Cause.** Neither validator identifies a version. The ETag covers only the bytes, and nginx keeps its stored headers after a 304. The date has whole seconds, and only a gateway knows whether a key had two objects in that second.

**Fix.** The cache fetches an expired photo again, and hides `Last-Modified`. `if_modified_since off` was the other option, but it leaves `If-Range`, and a browser that sends both validators would never get a 304.

**Cost.** A photo that stays in demand is read from a gateway every 50 s. A client that validates only by date gets the whole photo.

**Tests.** `NginxCacheServesNothingAfterItsExpiry` and `NginxCacheValidatesOnlyByEntityTag` in `TestAPI`.
