# A wrong cluster ID or a revoked credential looked like an outage

**Found by** an independent test of the console and the status.

**How it showed.** The status said `REFUSED: the metadata nodes have no leader` while the cluster served. With a revoked credential, a running console advised starting the members.

**Cause.** Every failure to read the status was explained as a missing leader, even if a member had answered the probe as the leader. A refused handshake counted as silence.

**Fix.** The report compares the members' cluster ID with the configured one, and recognizes a certificate that either end refuses. Both give `UNKNOWN` with the cause. So does any other failure while a member leads, unless the leader says that it waits for log nodes.

**Cost.** None.

**Test.** `TestWrongClusterIDOrSecretIsNoOutage` and `TestRunningConsoleNamesItsRevokedCredential`.
