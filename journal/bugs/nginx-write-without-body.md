# An abandoned DELETE removed a later PUT behind nginx

**Found by** the independent test of the core, and for a pause by the independent test of clients and connectors.

**How it showed.** The link from nginx to a gateway failed for 2 s, or nginx was paused during a burst of DELETEs. Clients timed out, closed their connections
and wrote the keys again. Afterwards 7 of 72 and 8 of 1,920 of those objects were gone.

**Cause.** Only a write with a body got a [confirmation](nginx-hides-close.md). nginx had checked its client and connected before the fault. After it, the request reached
the gateway one round trip, or one pass of nginx's event loop, before the close. It looked new, and the gateway committed it in between.

**Wrong guess.** A new connection for each write was thought to suffice without a body. It only covers a fault that begins before the connect.

**Fix.** The gateway asks for the confirmation of such a write after its admission, before the S3 handler runs. nginx thus checks its client after the request has arrived,
and the wait for a late confirmation counts as delay. The configuration needed no change. The same runs lost 0 of 102 and 0 of 1,920 objects.

**Cost.** A second connection from nginx for each DELETE, copy or other write without a body.

**The same mistake elsewhere.** A DELETE or a copy with a body got no confirmation either, because the handler ignores that body. The gateway now reads it first.
A body of 4 KiB or more, for which S3 has no use, gets 400 (`TestProxiedDeleteOrCopyWithALargeBodyIsRefused`).

**Test.** `TestNginxDropsAnAbandonedWriteWithoutABody`.
