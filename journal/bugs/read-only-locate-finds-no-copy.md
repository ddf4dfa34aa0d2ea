# With the read-only credential, `object locate` found no intact copy

**Found by** an independent test of the operator's tools.

**Symptom.** For a healthy object of up to 64 MiB, the command and the console printed "0 of 3 copies are intact; every byte was verified".

**Cause.** The lookup asked the nodes to verify every byte, which that credential does not allow. Each refusal counted as an unreachable node, and the summary did not mention those.

**Fix.** With that credential the lookup checks the files without reading the bytes, and says so. `--deep` is refused with the cause. With any credential, the output names each node whose copy could not be checked, and why.

**Cost.** None. Allowing the verification was rejected, because a reader could then load the disks.

**Test.** The test of the read-only credential in `test/operations/secret_test.go`.
