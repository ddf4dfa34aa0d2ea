# Returning to the former directories after a restore fenced the group

**Found by** the independent test of the fixes. It is a regression of [the fence for a replaced group](old-majority-serves-after-restore.md), and was in no release.

**How it showed.** A restore was abandoned before a data node or gateway had seen it. The members returned to their former directories one at a time.
All three ended as `superseded`, and no object was readable.

**Cause.** The first member found a newer lineage at its peers' addresses and fenced itself durably, although that lineage had served no client.

**Fix.** A member's report says whether its cluster is closed. Only an open one fences its predecessor. A starting client still refuses the old group
while a closed restored member answers, because that refusal leaves nothing behind.

**Cost.** An old majority that returns during a restore fences itself only at `open`. Until then, a gateway or command that starts with both groups in `--meta` refuses them.

**Limit.** A former directory that is started beside an opened group stays fenced, because that group may have acknowledged writes.
`member resolve`, `finish-restore` and `open` then returned all objects. If the data nodes have seen the abandoned restore, the former group
waits for them and serves nothing, as it did before the fence existed. It then takes `backup --allow-stale` and a second restore,
which returned 10 of 10 objects. A sole member stops waiting, but the data nodes and the gateway refuse its lineage, and its log grew by about 300 entries a second.
This is **open**, and no fix was built: `TestKnownBugFormerGroupServesNothingAfterAnAbandonedRestore`.

The first version took a group for closed after `open --key`, so a returning majority served an object that this key had deleted. An admitted key now counts as open.

**Tests.** `TestFormerDirectoriesServeAfterARestoreThatWasNeverOpened` and `TestRestoreWithAnAdmittedKeyFencesTheFormerMembers`.
