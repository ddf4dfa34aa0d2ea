# A restore ignored `--cluster-id`, and `key import` took a comment for the secret

Both were found by giving every command a wrong cluster ID, and each reader of a secret 18 forms of its file.

- **The restore.** Only the metadata nodes compared the backup with an ID, and only with their own. On members without one, `restore` with a wrong ID rebuilt
  the index and failed afterwards. The request now carries the command's ID (`TestRestoreRefusesTheBackupOfAnotherClusterID`).
- **The gateway.** With a wrong ID it logged only "serving S3". It now logs a failed heartbeat once a minute, as a data node does.
- **The import.** The secret is the first line of the input, so a comment above it became the secret, without an error. Other stores allow a secret that starts with `#`,
  and password managers print further lines after the secret. Only the combination of both is therefore refused (`TestAPI/ImportedKey`).
