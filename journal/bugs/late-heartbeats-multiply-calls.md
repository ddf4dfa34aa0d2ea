# Data nodes loaded a slow group more than a healthy one

**Found by.** A test of a fleet on too few cores.

**Symptom.** After the members had been stopped for 12 s, they did not recover on cores that had carried the same fleet before.

**Cause.** A data node without an answered heartbeat announced itself to every member four times a second, which is three to five times its usual calls. It also opened up to three connections to each member,
asked them to check its address, sought relays among members that were all silent, and woke up ten times a second for each pending read. So the overload sustained itself.

**Fix.** An announcement that all members have received is repeated only after 2 s, and uses the connection of the reads. A verified node checks its address only while its heartbeats are answered.
It seeks no relay while no member answers, and sleeps while every member has its read.

**Cost.** A member that is emptied and restarted within 2 s learns of the data nodes up to 2 s later. A restore already allows for that time.

**Tests.** `announcement_test.go` in internal/data/datanode, and `silent_group_test.go` in internal/cluster/metaclient. [The reconnect storm](../reconnect-storm.md#the-load-of-a-fleet-without-answers) has the measurements and what remains.
