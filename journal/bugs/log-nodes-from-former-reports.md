# The log nodes were chosen by the reports of former processes

Three data nodes restarted at once, each with a new tail file. Two had registered but not yet reported, so the controller still had
the file IDs of their former processes, and chose a set with two files that no longer existed. That set had no write quorum. Its own
admission could not be stored, and no other set may follow an unstored one, so every change was refused until `member confirm`.

It showed once, under the race detector, in `TestNodesRefuseEachOthersLogDirectoriesAndSurviveTheLossOfAll`. The first fix ignored the reports of former incarnations.

That fixed one input. `TestSurvivingCopiesAreRepairedAfterLossOfThreeNodes` showed another: three nodes had been killed but were not yet declared down when a new node joined.
A new set now needs a write quorum of nodes that have sent a heartbeat since the change became due, which covers both. It delays each change by about one heartbeat interval.

A set that loses its quorum between those heartbeats and its first frame still needs `member confirm`. The full fix lets a set that was never stored be replaced.
