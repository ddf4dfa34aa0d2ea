# A draining gateway committed an upload that nginx had held

**Found by** the author of [nginx's confirmation](bug-nginx-hides-close.md), by reading it.

**How it showed.** A client abandoned an upload during a pause of nginx. nginx then sent it to a gateway in its drain delay, which committed it.

**Cause.** From SIGTERM on, the gateway asked for no confirmation, because its listeners might close before that arrived.

**Partial fix.** It confirms throughout the drain delay. It then holds new uploads for up to 200 ms, and closes its listeners once the pending
confirmations have arrived. If one is missing, nginx may be paused, so it confirms for another second and tries again, five times in all.

**Cost.** A stop takes up to 5 s longer. An upload whose confirmation misses the last attempt gets 502 and is not committed.

**What remains.** An upload that ends after the listeners have closed is committed without a confirmation, and its delay counts from its header.
So the fault must precede the header and end just before the close, where formerly it could end at any time of the drain delay.
`TestKnownBugUploadThatOutlastsTheListenersIsConfirmed` shows the missing confirmation.

| Option | Not built, because |
|---|---|
| Refuse those uploads | Every rolling restart under load would fail requests, since nginx cannot resend a streamed body |
| Listen until no upload is in progress | nginx has no health checks, so it sends new uploads for as long as the port is open |
| A second port for confirmations | Every firewall and port mapping would have to change |
| An `auth_request` for `/-/ready` that selects the gateway of each write | It takes a third connection for each write, and replaces the configuration's failover. It is the most promising option left |

**Tests.** `TestDrainingGatewayDropsAnUploadThatNginxHeld` and `TestPendingConfirmationKeepsTheListenersOpen`. `TestNginx` covers the rolling restart.
