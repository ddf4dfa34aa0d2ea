# A PUT in progress committed under the former key after `reencrypt`

**Found by** the independent test of the operator's tools.

## How it showed

A PUT began before `data-key rotate --now`, and committed after `data-key reencrypt` had exited with 0.

## Cause

The gateway selected the key before it read the body, and the commit accepted any known key. The index has no record of a PUT of up to 8 MiB until then.

## Fix

Between its first and second pass, `reencrypt` makes the index refuse new blobs under the former keys, from format 4 on. Refusing them after every rotation would fail ordinary uploads. A transfer of one blob selects its key again after the body, so it succeeds.

**Cost:** a larger PUT, copy or part that spans the rotation and the first pass gets 503. The command makes at least two passes, and takes at least 2 seconds, in which the gateways learn of the rotation.

## Test

`TestReencryptionMissesNoPutInProgress` in `test/deletions`.
