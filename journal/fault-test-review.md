# Review of the changed fault tests

A fault test may only be replaced by one as strict. This is an independent comparison of the tests of the gateway, the proxies, the mirror and the upgrade
with those of release 0.4.0. It read each changed test beside its predecessor. Deleted tests were found by comparing the lists of test names, and were judged by name
and by the code that they covered. `test/history` was unchanged.

| Change | Verdict |
|---|---|
| The five tests of abandoned writes behind nginx use a concurrent relay | **Weaker, and corrected.** See below |
| `TestRequestThatWasDelayedOnItsWay...` moved, and has three more assertions | As strict in format 5. It never ran in format 4, where the rule [was absent](bugs/upgrade-in-progress.md). `TestDelayedRequestUndoesNoLaterOneDuringAnUpgrade` now does |
| `TestNginxSendsEachWriteOnANewConnection` and the tests of reopened listeners are deleted | They asserted a replaced design. The tests of abandoned writes and of a draining gateway check what it was for |
| `TestSlowTransfers...` stores on a `tmpfs` | Sizes, counts and the memory limit are unchanged. It no longer covers a spool that shares a disk with a data node, which it never asserted |
| Expected failures became tests of documented limits: presigned PUTs, signatures, a reboot of all members, MinIO's unlisted keys | Each asserts the manual's behaviour, where the former test was skipped |
| The expected failure of a DELETE that HAProxy forwards after a close is deleted | Nothing is lost, since it was skipped. The limit is in the manual |
| `TestHAProxyReadsTheRestOfAnUpload...` returns early if HAProxy warns of its version | Before HAProxy 3.0 it checks only that warning. Its other half has not run in this review |
| `TestLatePutDoesNotUndoItsDelete` | Stricter: the late PUT must be refused, and the key absent at once |
| The mirror's tests of a stepped wall clock are replaced | The mirror no longer reads that clock for its progress. On real processes, a step of 10 minutes and `clock set` left the lag and the delete delay right |
| `TestRollingUpgrade...` starts from 0.4.0 | Stricter: all four orders always run, with the same load and seed |
| Tests that needed the binaries of 0.1.0 to 0.3.0 are deleted | Those processes are refused now, and `test/formats` opens their data |
| Restores in `test/mirror` and `test/formats` have `--accept-loss` | That is the former restore under its new name |

## The tests behind nginx

`TestNginxDropsAnUploadAbandonedDuringALinkStall` had passed once without the confirmation that it tests. The former relay returned only when the gateway had
closed its connection. The new one returned after 500 ms without traffic, so a commit that took longer came after the check for a 404. A truncated body would also pass.
Neither was observed again in 6 runs, so the cause of that one pass is inferred.

The relay now waits until the gateway has answered every request, and the test requires that the whole body has crossed the link. On a loaded machine,
each of the five tests then failed in 12 of 12 runs without the confirmation header, and passed in 8 of 8 with it.

## Checks on real processes that found nothing

| Check | Result |
|---|---|
| nginx 1.22 and 1.31 with three workers, and HAProxy 2.6, before gateways on `[::1]`. Eight boto3 clients without retries shared one key and address, with clock errors from -300 to 300 s, and each repeated identical PUTs, deletes, copies, forms, presigned PUTs and multipart uploads on its own keys | No refusal and no wrong read in about 13,000 operations, through a drain, reloads, a paused gateway, a paused proxy and a killed gateway. Only requests that met the pause, the kill or a reload failed |
| A held upgrade, a return to 0.4.0 and a second upgrade under load, with a mirror, an archive, `--zone` and `--log-dir` | No wrong read. The mirror converged, and 0.4.0 restored the new release's backups in a dry run |
| Loss of all metadata disks 0.6 s after `upgrade finalize` began | The data nodes had no checkpoint yet. The archive gave the exact index |
| Two exact restores of each site of a mirror, under load | It converged without a hold |
| 100,000 keys, with a mirror that was killed during the first copy | `check-migration` found them equal, and then exactly the two that were damaged |
