# Spaces in `--meta` defeated the failover

**Found by** an independent test of operators' input.

**How it showed.** With `A, B, C` in `PHOTOSTORE_META`, all worked until A was down. A restarted gateway then answered 503.

**Cause.** The elements were neither trimmed nor checked, and one that does not answer is ignored while another does.

**Fix.** Each element is trimmed, and one that is not `HOST:PORT` is refused at the start.

**Cost.** A process with an invalid element no longer starts.

**Test.** `TestAddressesAreTrimmedAndChecked`.
