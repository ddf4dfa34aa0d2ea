# `member add` called a data node "too old"

**Found by.** The independent test of the operator's tools.

**How it showed.** With a data node's address, the command said that a node was too old, and to finish the upgrade.

**Cause.** Every refusal of an unknown method was explained that way.

**Fix.** A metadata node of every release serves the probe, so the command says that the node is not a metadata node.

**Cost.** None.

**Test.** `TestAddingDataNodeAsMemberNamesTheMistake`.
