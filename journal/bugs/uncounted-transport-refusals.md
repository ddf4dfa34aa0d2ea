# A data node's metrics omitted the requests that its transport refused

**Found by** the data node's memory test under the race detector, which was then changed to count only reads.

**How it showed.** Writes failed for lack of memory, and `photostore_data_request_errors_total` did not rise.

**Cause.** Only the handlers counted errors, and the transport refuses some requests before them.

**Fix.** The transport reports each refusal to the node. The memory test counts writes again.

**Cost.** None.

**Test.** `TestWriteThatTheTransportRefusesIsCounted`.
