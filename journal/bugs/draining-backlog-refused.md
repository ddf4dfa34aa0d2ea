# The gate refused requests of a backlog that was draining

**Found by** the developers' measurements of overload, and the review of release 0.3.0. No data was lost and no answer was wrong.

**How it showed.** A saturated core refused up to 3% of the attempts at 90% of its capacity, and part of a burst of more than 8,192 requests.

**Cause.** A backlog of 2 s counted as an overload even while it shrank, unless a stall explained it.

**Fix.** A backlog begins no overload while it has lost more than one waiter for every 20 admissions since its peak, which means arrivals below 95% of the capacity.
A constant backlog, as behind a full connection pool, still does. The limits on a single wait are unchanged.
The fix was checked in the gate's model. The measurement on a real core has not been repeated.

**Cost.** The requests of a draining backlog wait instead of getting 503: up to 2 s, or 8 s on saturated cores.

**Tests.** `TestSaturatedGateRefusesNothingBelowItsCapacity` and `TestSaturatedGateRefusesNoPartOfALargeBurst` in `internal/gateway/admission`.
