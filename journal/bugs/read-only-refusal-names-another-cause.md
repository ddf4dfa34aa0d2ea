# Commands with a read-only credential named another cause

**Found by** an independent check of the promises about security.

**How it showed.** `key revoke` said that no majority had confirmed its read, `data-key sync` said that the disks were not synchronized, and `upgrade finalize` succeeded when there was nothing to finalize.

**Cause.** A read treated the refusal of its credential like a member's failure, and tried again until its timeout. `data-key sync` counted each refusal as a disk that lacks a key. `upgrade finalize` made no call that needs the secret.

**Fix.** The refusal of a credential ends a read at once, for every command. The other two commands check the credential before they call a node.

**Cost.** None.

**Test.** `TestReadOnlyCredentialShowsTheStatusAndNoSecret` in `test/operations`.
