# The log nodes were chosen by the reports of former processes

Three data nodes restarted at once, each with a new tail file. Two had registered but not yet reported, so the controller still had
the file IDs of their former processes, and chose a set with two files that no longer existed. That set had no write quorum. Its own
admission could not be stored, and no other set may follow an unstored one, so every change was refused until `member confirm`.

It showed once, under the race detector, in `TestNodesRefuseEachOthersLogDirectoriesAndSurviveTheLossOfAll`. A new set now needs a write
quorum of nodes whose report comes from their present incarnation (`TestLogNodesAreNotChosenByTheReportsOfFormerProcesses`).

A set that loses its quorum between its choice and its first frame still needs `member confirm`.
