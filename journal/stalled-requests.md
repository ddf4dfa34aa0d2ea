# What a stalled request may hold

## Problem

64 downloads that declared a body and withheld it held all transfer memory, because the server read the unread body before it sent the
response's header. 1,500 stalled headers or forms took up to 1,598 MiB of a budget of 512 MiB, because parsed fields are up to 25 times
as large as their text. 24 concurrent copies all got 503: each held the memory of its source and waited for that of its destination.

## Options

| For | Option | Verdict |
|---|---|---|
| The unread body | Close the connection | Every small PUT that an overload refuses would cost a new connection. Kept only for bodies of unknown length or over 256 KiB |
| | Discard it after the response, when the handler holds nothing | Chosen |
| Parsed fields | Limit their number | S3 allows hundreds of metadata fields, and 32 KiB in one field already triples a connection's cost |
| | A separate pool for large headers | Stalled clients could fill it and would never be evicted |
| | Charge an estimate to the connection limit before parsing | Chosen. The first 16 KiB of the estimate are free, so an ordinary request takes no lock |
| Copies | Reserve nothing for the destination | It exceeds the budget |
| | Reserve both blobs in one call | Chosen |

Afterwards, in one run each, the transfers beside the 64 downloads succeeded, all three kinds of stalled request stayed within 512 MiB,
and the 24 copies all succeeded, the first after 76 ms.

## Bodies that are held whole

A later search with 14 kinds of stalled request, 300 connections each, found two more shared limits. Presigned completions that withheld their
last bytes filled the 64 MiB for XML documents, so another client's DeleteObjects got 503. Requests with a forged signature and without
`x-amz-content-sha256` reserved the 128 MiB for such bodies by their declared length, so an upload with curl 7 got 503.

Both now use `gateway/bodypool`, which charges bytes as they arrive and discards stalled bodies when it is full. All 14 kinds then left
the other client's requests alone. Charging these bodies to the connection limit was rejected on paper: one of 32 MiB equals 680 connections.
