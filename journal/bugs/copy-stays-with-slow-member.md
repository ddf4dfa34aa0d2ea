# A backup or snapshot stayed with a source whose disk had become very slow

**Found by** the second independent test of the core.

**How it showed.** With 0.2 s for each access, a backup had 10 MB after 50 s, although two members were healthy.

**Cause.** Only a call of more than 10 s changed the source.

**Fix.** The receiver probes its source. It takes another after a call timeout in which the source has reported a stalled disk and sent less than 32 MiB.
Every member may be slow, so a backup does that only in its first pass, and a snapshot only until its timeout has grown to 160 s.
A minimum rate alone was rejected on paper: it would restart every backup over a slow link.

**Cost.** Up to four probes a second during a transfer. A change of the source loses the files that were copied.

**Test.** `TestBackupLeavesASlowSourceOnlyForAHealthyOne`. `TestSnapshotAlternatesBetweenSlowSources` covers the choice of a snapshot's source.
