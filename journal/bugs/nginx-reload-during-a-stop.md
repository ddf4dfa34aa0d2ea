# A reload of nginx failed the writes of a stopping gateway

**Found by** a review of the manual's caveats.

**Symptom.** An upload that outlasted its gateway's drain delay failed if nginx was reloaded meanwhile.

**Cause.** The old workers of nginx reuse no connection, so they confirm a write on a new one. The gateway had closed its listeners.

**Fix.** A stopping gateway keeps its listeners until its last write from nginx has ended. It refuses selections, so only a write that nginx has assigned to it already can still begin.

**Cost.** The port stays in use for up to the 40 s for which the process may run anyway.

**Test.** `TestDrainingGatewayListensUntilItsLastConfirmation`.
