# The event of a backdated copy followed those of later edits

**Found by** an independent check of clients' histories.

**Symptom.** A client set the ACL and the tags of a key during a large copy onto it. The copy took effect before those edits and so kept them, but its event came last. No event said that the new content was public.

**Cause.** A key with a notification rule must never be backdated. Only the backdating before a later write checked that, and the one before edits did not.

**Fix.** Both check it.

**Cost.** Such a copy gets 503, as the manual says.

**Test.** `TestPutCannotPrecedeAnEditThatWasAnnounced`.
