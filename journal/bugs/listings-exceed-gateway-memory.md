# Slow readers of listings exceeded a gateway's memory

**Found by** the independent test of access control and bad input.

**How it showed.** Without room in the spool, 3,000 clients that stopped reading a page took a gateway with `--memory=512MiB` to 1,850 MiB.

**Cause.** No limit covered a document while it waited for its client, unless it could be spooled.

**Fix.** The document of a GET counts against the connections' memory while it is written, if it has over 16 KiB. Without room the request gets 503,
and stalled clients are evicted. The transfer memory was rejected, because a document would wait uncounted in its queue.

**Cost.** Listings get 503 while the connections' memory is 95% used.

**Tests.** `TestSlowReadersOfListingsGetSlowDownAtTheMemoryLimit`.

**After the first fix.** The independent test of this fix found that an idle gateway with `--max-connections=32` refused a large page on every attempt. One listing is now charged at most half
of the connections' memory (`TestIdleGatewayServesAListingBeyondItsConnectionMemory`).
