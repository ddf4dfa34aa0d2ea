# A blocked standard error

## Problem

The Raft loop logs during an election. With standard error on a full pipe, a restarted group elected no leader within 100 s.

## Options

| Option | Verdict |
|---|---|
| Move the logging out of the Raft loop | Not built. The controller and every later caller would have the same fault |
| Write only if `poll` reports room | Not built. A file on a hung disk always reports room |
| The request log's buffer, which no caller waits for | Not built. A node that logs an error and then exits or panics would lose the line that explains it |
| A caller waits for its line for at most 50 ms, and after one timeout no caller waits until the queue is empty | Chosen. `TestElectionSucceedsWhileStandardErrorIsBlocked` passes, and failed before |

Since be5ba72, both logs use one bounded queue (`base/logwriter/queue.go`), and differ only in whether a caller waits for its line.
