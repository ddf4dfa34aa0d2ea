# Closing a listener behind nginx

## Problem

nginx has no health checks, so it keeps connecting to a draining gateway until the listener closes. The kernel then resets the connections
in the backlog. nginx cannot resend an upload of which it has streamed a part, and answers 502.

A rolling restart of two gateways passed, and so did 24 restarts under 32 clients with objects of 1 KiB. With uploads of 48 KiB,
5 requests failed in 24 restarts.

## Options

| Option | Result |
|---|---|
| `proxy_request_buffering on` | nginx could resend, but it would write every photo to its disk, and would still not resend a POST. Not tried |
| A socket filter that drops SYN until the backlog is empty | At first no effect: 6 failures in 48 restarts. Go opens listeners as Multipath TCP, which refuses the filter with EOPNOTSUPP |
| The same with `multipathtcp=0` | No failure in 48 restarts. Chosen |

A connection that starts in the 20 ms before the close waits for the proxy's connect timeout, which the shipped configuration sets to 500 ms.
