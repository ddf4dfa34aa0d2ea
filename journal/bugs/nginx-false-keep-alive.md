# nginx announced keep-alive after an early refusal

**Found by** the second independent test of clients and connectors.

**How it showed.** The next request on the connection of a refused upload was dropped.

**Cause.** nginx does not pass on the gateway's `Connection: close`. It decides to close a connection with an unread body only after it has sent the header.

**Fix.** The locations that stream a body have `keepalive_timeout 0`. nginx cannot set that by status without replacing the error document, and `add_header` would send a second, contradicting `Connection` field.

**Cost.** Each upload that has at least 100,000 bytes or declares no length ends the client's connection to nginx.

**Test.** `TestNginxAnnouncesTheCloseAfterAnEarlyRefusal`.

Parts of this fix are superseded: see [writes through nginx on reused connections](../nginx-keepalive.md).
