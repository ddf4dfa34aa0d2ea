# No alert fired for an archive that stopped in its first 30 minutes

**Found by** a reading of the alert rules during the independent test of the operator's tools.

**How it showed.** In a test of the rules, `PhotostoreArchiveBehind` stayed silent after an archive's first report. It also fired after frequent single backups.

**Cause.** Both kinds of backup set one time, and the rule guessed the kind from more than 30 changes in 14 hours.

**Fix.** From format 4 on, the index stores the archive's progress separately, as `photostore_index_last_archive_timestamp_seconds`.
A lower count was rejected, because no count tells one report from one single backup.

**Cost.** The new rule has no data until the cluster has format 4.

**Tests.** Two cases of `test/operations/testdata/alerts_test.yml`, and `TestOnlyAnArchiveSetsTheTimeThatItsAlertReads`.
