# `finish-restore` was slow for a key with thousands of uploads

**Found by** the independent test of the operator's tools.

**How it showed.** On an overloaded machine, 2,000 uploads of one key took 277 s, and 6,000 of distinct keys 22 s. The cluster is closed meanwhile.

**Causes.** For each upload, salvage read every version of the key in `salvaged-BUCKET`, and the copy back every version in `replaced-BUCKET`.
Each upload also waits for the write of its blob and for up to four commits.

**Fix.** Salvage reads only the versions that are newer than those it knows, and the copy back remembers the version that it has created.
Side by side on that machine, 2,000 uploads took 76 s instead of 157 s.

**Still open.** The commits remain serial, and they take most of the time at these sizes. Each names the version that the previous one has created, which keeps concurrent runs and
clients' writes safe, so a batch needs a new index command. That was not attempted.

**Failed attempt.** Salvage wrote the receipts of a key in one batch after its last upload. 50 uploads then took 163 log entries instead of 211, but three commits of each were still serial.
A key's later uploads also read the receipts of the earlier ones to detect duplicates, so it was not adopted.

**Tests.** `TestQueriesOfARestoreAreLinearInTheOverwritesOfAKey` and `TestKnownBugRestoreCommitsTheUploadsOfAKeySerially` in `test/salvage`.
