# A refused upload without `Expect: 100-continue` is reset (a limit)

**Found by** the developers' measurements of a [congested link](../congested-link.md).

**How it shows.** A client that writes its whole body before it reads gets a reset instead of the 503. What the socket buffers take still crosses the link.

**Cause.** The gateway does not read the body of an upload that it refuses for `link`, and closes the connection after 0.5 s.

**Why it stays.** Such a client reads the 503 only after the gateway has received the whole body, over the link that the refusal is meant to relieve.
So avoiding the reset and sparing the link exclude each other. `TestSkippedBodyIsNotReceivedAndItsResponseArrives` requires the second. The upload has no effect either way.

**Failed attempts.** A build read each refused body to its end. The client's write succeeded, but all 64 MiB of the test's upload crossed the link instead of less than 16 MiB.
Reading refused bodies for only 0.5 s had [already been measured](../congested-link.md) on a capped link: useful bytes fell from 85% to 39% of its capacity, and 520 thumbnails failed instead of 82.

**Test.** `TestSkippedBodyIsNotReceivedAndItsResponseArrives`. The reset is a documented limit.
