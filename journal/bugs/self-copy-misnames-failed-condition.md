# A copy of an old version onto a deleted key named the wrong cause

**Found by** an independent test of the clients and connectors.

**How it showed.** With `If-Match`, the copy got 412 and "was deleted during the copy", although the key had been deleted before. A PUT gets 404.

**Cause.** The gateway took every `NoSuchKey` of a copy within one key for the loss of its source.

**Fix.** It does so only if the source was the current version. There is no cost.

**Test.** `TestSelfCopyOntoADeleteMarkerFailsIfMatchLikeAPut`.
