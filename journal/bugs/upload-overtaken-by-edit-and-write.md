# An upload was refused after a change of tags and a PUT

**Found by** an independent test of the clients.

**Symptom.** A large upload got 503 if a change of its key's tags and then a PUT overtook it. Either alone let it succeed.

**Cause.** The edit moves the upload's record from its row to the header. The PUT removed it there, and found no row in which to note itself.

**Fix.** From format 6, a write or delete that destroys the edited version writes that row again. A read between the two still forbids the backdating.

**Cost.** None for other writes. With versioning enabled the 503 stays, because the edit's response names the former version.

**Tests.** `TestPutPrecedesAWriteThatFollowsAnEdit`, also with a restart.
