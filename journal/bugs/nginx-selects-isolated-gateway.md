# nginx sent requests to a gateway that was cut off from its cluster

**Found by** an independent test of the clients and proxies.

**Symptom.** One of two gateways could reach no other node. Half of all writes got 503 after 4 s, for as long as that lasted.

**Cause.** nginx has no health checks, and the gateway answered the selection before each write without regard to its readiness.

**Fix.** Each gateway checks its own readiness once a second. While that fails, it closes the connection of a selection or a read with `X-Photostore-Require-Ready`, and nginx tries the next gateway.
If none is ready, nginx repeats the request without that header, so a request still waits through a long election. 0 of 20 PUTs then failed.

**Cost.** Each gateway makes one more read of the index a second. A request that tries an unready gateway costs a new connection. Requests fail for up to 3 s before the gateway notices.

| Option | Outcome |
|---|---|
| Check the readiness in each selection | Rejected on paper: the check takes 2 s to fail, so half of the writes would wait for the selection's timeout |
| Answer a read with 503 | Rejected on paper: nginx could not tell it from `SlowDown`, and would send an overload to every gateway |

**Tests.** `TestGatewayNoticesThatItIsCutOff`, `TestUnreadyGatewayTakesOnlyRequestsThatHaveNoAlternative` and `TestNginxUsesAnUnreadyGatewayOnlyIfNoneIsReady`.
