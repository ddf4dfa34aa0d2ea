# A forged request could use another key's queue

**Found by** the developers, who had accepted it to save CPU time.

**How it showed.** By reading: a request that named the key of its connection's previous request entered that key's queue unchecked. Behind a proxy,
forgeries could double a key's load.

**Cause.** The queue's name was taken from the unverified `Authorization` header.

**Fix.** That shortcut is removed. Only a verified signature names a key's queue.

**Cost.** A request that has to wait has its signature checked twice, which was 2.9% of an overloaded core.

**Tests.** `TestForgedRequestAfterAVerifiedOneDoesNotEnterItsQueue` replaces the test that required the shortcut.
