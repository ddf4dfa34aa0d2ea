# The status announced moves that could not run

**Found by** an independent test that followed the manual.

**How it showed.** While a zone was down for maintenance, `Balance` said `uneven, so vnodes move`, and `Movement` had none running.

**Cause.** `Balance` counted planned copies, and did not ask the dispatcher whether one could start.

**Fix.** It says that vnodes move only while `Movement` does. Otherwise it says `uneven until the planned moves can run`.

**Cost.** `spread.correction` has the new value `blocked`.

**Test.** `TestBalanceAnnouncesNoMoveThatAMaintenanceBlocks`.
