# A read through nginx hung on a paused gateway

**Found by** a review of the manual's caveats.

**Symptom.** A GET that nginx sent to a paused gateway waited for the client's timeout.

**Cause.** The gateway's kernel accepts the connection, and reads had the timeout of 10 minutes that a large copy needs.

**Fix.** A read moves to the next gateway after 10 s. If none answers in that time, nginx sends it once more with the long timeout.

**Cost.** nginx has one timeout for the header and the body, so a download ends if its gateway sends nothing for 10 s. A read that takes longer at every gateway is sent to each.

**Rejected.** A selection before each read would find a paused gateway in 500 ms, but would double nginx's exchanges for the most frequent request.

**Test.** `TestNginxRepeatsAReadThatAPausedGatewayHolds`.
