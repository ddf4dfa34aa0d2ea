# A failed key was missing from the held changes

**Found by** the second independent test of clients and connectors.

**How it showed.** A key that failed during a hold was not in `held.jsonl`, and its retry could delete the copy after `mirror accept`.

**Cause.** Only a successful comparison wrote a line.

**Fix.** A key that fails during a hold is listed with the action `unknown`.

**Cost.** None.

**Test.** `TestHeldFileListsAKeyWhoseComparisonFails`.
