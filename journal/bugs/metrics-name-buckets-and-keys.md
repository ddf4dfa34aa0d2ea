# The monitoring port named every bucket and access key

**Found by** a review of the manual.

**Symptom.** The shipped units open the monitoring port to the network, without authentication. Its labels had the names of the buckets and the IDs of the access keys.

**Cause.** The metrics of usage were added to a port that had only counters.

**Fix.** Beyond loopback, `/metrics` replaces those values by keyed digests, unless the request has a token that is derived from the cluster secret. `photostore discovery` hands Prometheus the token with each target, if it listens on
loopback itself, so the shipped configuration needs no change.

**Cost.** A scraper without the token, such as one that follows the chart's annotations, sees pseudonyms, which change with the secret. The token travels in plain HTTP, like the metrics.

**Tests.** `TestNamesNeedATokenBeyondLoopback`, and `TestConsoleAndDiscoveryFollowTheLossOfAZone` for the token of a read-only credential.

**Rejected.** Omitting those series, which would silently disable the alerts on mass deletion and quotas. A flag that shows the names to everyone.
