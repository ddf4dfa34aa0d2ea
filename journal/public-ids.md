# Version and upload IDs that cannot be guessed

## Problem

Both IDs were the index's counter in hexadecimal. A public version stays readable by its ID after it has been replaced, so an
anonymous client could count down from the current version's ID to the original.

## Options

| Option | Outcome |
|---|---|
| A random token in each manifest and upload | 16 more bytes in every versioned row, and a listing marker needs a lookup. Not built |
| The counter and a MAC | Shows the counter, and with it the cluster's write rate. Not built |
| A key derived from the cluster secret | Rotating the secret would break every stored ID. Not built |
| One AES block of the counter and 8 zero bytes, under a key in the index's header | Chosen. No row changes, and a backup has the key |

The state machine is deterministic, so the leader draws the key once the format is 2. It travels in the state of every answer: a
gateway that learns of a version has the key from the same answer, even during an upgrade.

## IDs from before the key

Applications compare the IDs that they have stored with those in listings, so old versions keep their old text. The header records
the last such ID, and a plain ID above it names nothing. Old IDs stay guessable, so a caller without the right to read can use one
only for the current version, which it can read anyway. A stored anonymous link to an old noncurrent version stops working: it cannot
be told from a guess. `versionId=null` is guessable on S3 too, and is unchanged.
