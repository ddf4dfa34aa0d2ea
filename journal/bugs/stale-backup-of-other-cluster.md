# `backup --allow-stale` copied the cluster of a stale `--meta` entry

**Found by.** The independent test of the fixes to the metadata group.

**How it showed.** With entries of two clusters that share a secret, the command saved the wrong index and exited with 0.

**Cause.** The [check of the entries](stale-meta-entry.md) runs with a client's first read, and this command makes none.

**Fix.** It compares the groups of all entries that answer, which needs no leader.

**Cost.** Up to 1 s if an entry is silent.

**Test.** `TestStaleBackupRefusesEntriesOfTwoGroups`.
