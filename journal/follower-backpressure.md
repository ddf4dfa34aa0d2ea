# Slowing the leader for its followers

## Problem

Raft commits an entry once a majority has stored it, and never asks whether they have applied it. A leader on a fast machine acknowledged 138,000 commits/s for 30 s,
while its followers applied 34,000 to 80,000. They ended millions of commits behind. A follower that is behind answers no lookups, and after a restart of that group
the lookup p99 stayed above 300 ms for 90 s. One client with batch deletes can cause this.

## Options

| Option | Verdict |
|---|---|
| A follower withholds its acknowledgements while it has a backlog | Rejected on paper. If the majority needs a member that has just returned, commits would stop until it has applied minutes of log |
| The leader waits for the slowest member | Rejected on paper. One failing disk would slow the whole group |
| While a majority trails by more than 0.25 s, the leader appends one entry for each that the majority applies | Kept (4e7877c) |

Each response to the leader carries the applied index, so the rule needs no message of its own. One entry passes in each tick even if no follower applies any.

## Result

Five members with 100 million objects ran closed loops of 16,384 commits. In three runs, the slowest and the fastest member applied 89,500 and 94,700, 89,500 and 97,700, and
81,800 and 91,700 commits/s. A minority can still fall behind: in a group of four running members, one applied 40,000 a second while the others applied 57,000.
