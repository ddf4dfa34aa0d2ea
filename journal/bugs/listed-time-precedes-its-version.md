# An undo to a version's listed time removed that version

**Found by** an independent test that recreated public reports about other stores.

**How it showed.** `undo --to` the `LastModified` of the last good version hid that version too, and exited with 0. `restore --until` had the same fault.

**Cause.** Listings [have whole seconds](s3-document-values.md), so the listed time precedes the write.

**Fix.** Given a whole second in which a selected object was uploaded, both commands change nothing, and print the two times that say what is meant. `undo` searches the versions, and `restore --until` the archived log, which also has the destroyed ones.
A delete in that second is not ambiguous, and is taken back.

**Rejected.** Taking the end of the second would silently keep the first second of a mistake that began at a round time, as a scheduled job does.

**Cost.** With a whole second, `undo` lists the selection twice, and `restore --until` reads the log once more. In a busy bucket, most whole seconds are refused.

**Limit.** `aws s3 sync` uploads a file once more if it was written in the second of its upload. The CLI sends the same listing request in these three histories, each with an upload at 0.3 s, and no time suits all.

| History | The listed time must be |
|---|---|
| The file was written at 0.1 s, and should not be uploaded again | At least 0.1 s |
| The file was rewritten at 0.6 s with the same size, and must be uploaded | Below 0.6 s. Rounding up would omit it for good |
| The object was downloaded with `--exact-timestamps`, and should not be downloaded again | A whole second, because the CLI gives its file one |

CLI 2.36.47 was run against both choices. With milliseconds it repeated 0 of 5 uploads and 5 of 5 downloads, and with whole seconds 5 and 0. The upload is repeated once and the download on every run, so whole seconds stay.
`TestNoListedTimeSuitsEverySync` has the three conditions.

**Tests.** `TestUndoRefusesTheListedTimeOfAVersion`, `TestRestoreUntilRefusesTheListedTimeOfADestroyedVersion`.
