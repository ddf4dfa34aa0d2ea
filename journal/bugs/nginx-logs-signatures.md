# nginx logged usable presigned URLs

**Found by** the independent test of access control.

**How it showed.** While one of two gateways was stopped, 10 of 20 presigned URLs were in nginx's error log, and one of them downloaded a private object.

**Cause.** The configuration turned off only the access log. nginx appends the request line to every message about a request, at every level.

**Fix.** The server's error log takes only `emerg`. `crit` would not do, since a failed `connect` or TLS call can have that level.

**Cost.** nginx no longer logs why a request failed. The gateways' logs and metrics remain.

**Test.** `TestNginxSkipsAStoppedGatewayAndLogsNoQuery`. The earlier test ran nginx at the level `crit`, which hid the messages.
