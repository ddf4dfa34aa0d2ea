# A draining gateway committed an upload that nginx had held

**Found by** the author of [nginx's confirmation](nginx-hides-close.md), by reading it.

**How it showed.** A client abandoned an upload during a pause of nginx. nginx then sent it to a gateway in its drain delay, which committed it.

**Cause.** From SIGTERM on, the gateway asked for no confirmation, because its listeners might close before that arrived.

**First fix.** It confirms throughout the drain delay. It then holds new uploads for up to 200 ms, and closes its listeners once the pending
confirmations have arrived. If one is missing, it confirms for another second and tries again, for 5 s in all. An upload that ended after the close
was still committed without a confirmation.

**Second fix.** No upload from nginx ends without a confirmation. One that ends after the close waits up to 50 ms, until the gateway listens again.
The gateway then sends the redirects of all waiting uploads, and closes the listeners when their confirmations have arrived. Requests that nginx sends
in that interval are served in the same way. If the port is taken, or after the 35 s of a drain, the upload gets 503.

On real processes, 12 restarts under 32 writers of 1,000 or 100,001 bytes failed none of 49,897 writes, and none of 240 uploads that paused for up to 6 s.
Each stop ended with its slowest upload.

**Cost.** A stop takes up to 5 s longer, and an upload whose confirmation takes longer than that gets 502. A saturated nginx confirms late, so
new uploads arrive in most intervals: with TLS to the gateways, two stops took 17 and 25 s, without an error.

| Option | Not built, because |
|---|---|
| Refuse those uploads | Every rolling restart under load would fail requests, since nginx cannot resend a streamed body |
| Listen until no upload is in progress | nginx has no health checks, so it sends new uploads for as long as the port is open |
| A second port for confirmations | Every firewall and port mapping would have to change |
| An `auth_request` for `/-/ready` that selects the gateway of each write | It takes a third connection for each write, and replaces the configuration's failover |

**Tests.** `TestDrainingGatewayDropsAnUploadThatNginxHeld`, `TestPendingConfirmationKeepsTheListenersOpen`, `TestUploadThatOutlastsTheListenersIsConfirmed`,
`TestDrainingGatewayReopensItsListenersForAConfirmation` and `TestDrainingGatewayRefusesAnUploadIfItsPortIsTaken`. The last three replace a test of how the delay
of an unconfirmed upload was counted. `TestNginx` covers the rolling restart.

Parts of this fix are superseded: see [writes through nginx on reused connections](../nginx-keepalive.md).
