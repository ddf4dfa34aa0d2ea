# One cluster time

## Problem

Each gateway dated its own writes, and the index raised a date to the members' time or above the key's previous version. A time therefore selected no prefix
of the log. Undo, the mirror, `restore --until` and `check-erased` each corrected the dates by their own rules. Five known issues remained, such as an undo that
missed a write under slow clocks, and every fix added a reading: a stopped member's last sample, seven data hosts, the gateways' copy of the members' clocks.

## Options

The two errors are not alike. A date that is too early lets a lifecycle rule destroy a version too soon. A date that is too late only delays that,
but a time that never decreases keeps the error until an operator acts.

| Rule for the leader's stamp | Verdict |
|---|---|
| `max(previous, leader's clock)` | One reading that is a year fast dates a year of writes in the future |
| The median of the members' two bounds and the gateway's clock | If all three members answer, their bounds are equal and the gateway has no say. An error of 10 minutes on two members then stays for a week at a slowdown of 0.1% |
| The same, and 503 for a step above 15 minutes that the gateway contradicts | It refuses writes although the monotonic clock and the gateway agree against the members |
| Step only in a client's batch | A cluster without writes keeps the time of its stop for ever, and lifecycle rules would add markers with that date |
| Run on the monotonic clock, and step to `min(members, client)` | Chosen. It is the median of three independent readings, and a running leader refuses nobody whose clock is right |

A new leader has no monotonic reading of the time since the last entry. It takes the members' time if the step is at most 15 minutes. A larger step needs a client that agrees,
or an hour in which none has written. Lifecycle rules pause while the time lags. A follower could carry its own monotonic reading into its term, but an entry that it applies during a
catch-up looks as new as a live one.

Only a signed request or an operator's command counts as a client. The mirror and `backup --follow` commit every second, and may run on the host whose clock is wrong.

The slowdown applies only while the time is ahead of both the members and the last client. Against the members alone, a group whose clocks are an hour slow would lose 86 s a day.

## Decisions in the index

- **The stamp is appended to the encoded batch,** so the leader decodes no command. The index keeps the maximum, so stamps need not be taken in log order.
- **A stamp names the last reset.** Otherwise an entry in flight behind `clock set` would bring the wrong time back.
- **A new version gets the cluster time, even if its predecessor has a later date.** Raising it needs `TimeOffset` again, and a busy key would keep a wrong year. `HiddenDate` already
  tells conditional reads about a later date. The cost is that `Last-Modified` decreases once after an upgrade with a future date, or after `clock set`.
- **A reset records the last ID.** Refusing an undo in the whole repeated range would disable it for a year after an error of a year. With the ID, versions are ordered exactly.
  Changes of tags have only times, so they can be `unknown` in that range.

## Wrong guesses

- I first accepted any gateway that is ahead of the members. Three members that start 40 days slow then date uploads 40 days early, and their correction expires those uploads.
  Release 0.4.0 was safe there, since it took the gateway's time. A lead above a day now gets 503. A limit of 15 minutes would make a hardware clock in the wrong time zone an outage.
- `clock set` at first corrected only the time. A bucket that was created under the wrong clock then refused every undo, and a member's passes of erasure covered a year of future deletes.

## Result

`TestOneWrongMemberNeverMovesTheTimeOfAWrite` draws one member's error, stops and elections. A cluster of real processes with offset clocks gave:

| Wrong clocks | Error of `Last-Modified` |
|---|---|
| All members a year fast, or 10 minutes slow | None. An undo reverted the write under the slow clocks |
| All members a year fast, and then an election | 503, with both times |
| The gateway 10 minutes fast | None |
| All members and the gateway 10 minutes fast | 10 minutes, also after their correction. `status` showed it, `undo` and `check-erased` refused, and `clock set` ended it |

The polls of the data hosts, the history of the members' readings, the gateways' copy of their clocks and the attribute rules for inverted dates are deleted. The rules of formats 1 to 4 stay for replay.

## The rules for wrong clocks in full

The cluster time runs on the leader's monotonic clock. It steps forward only as far as both a majority of the metadata nodes and a gateway
or an admin command show. While it is ahead of them, it runs 0.1% slow. After an election or a stop of the cluster, it steps to the metadata nodes' time.
If that step exceeds 15 minutes, it waits for a write whose gateway agrees, or for an hour without writes. Lifecycle rules pause until then.

A write gets 503 if its gateway disagrees with such a step, or if the gateway's clock is more than a day ahead of the metadata nodes'.
The error names both times. Correct the wrong clocks, and the writes succeed again.

The command fails unless the metadata nodes' clocks agree with that of its own host. Existing versions keep their dates, so a key's next version can have an
earlier `Last-Modified` than the one before. Conditional requests still notice that change, [also after a delete](bugs/deleted-key-hides-change-after-clock-set.md).

A time that has now occurred twice means its second occurrence. `undo` reports a key as `unknown` if it cannot tell on which side of the command
its tags or its ACL changed. For a time at which the cluster time may have been wrong, it needs `--ignore-clock`.

An expiry cannot be undone, so lifecycle rules use a time that a majority of the metadata nodes has reached. It gains on their running time
only as far as a gateway's clock agrees. One host's wrong clock therefore expires nothing early.

A sole metadata node may share its host with the gateway, and it cannot tell a corrected clock from one that has just become fast. After a stop or a forward
step of its clock, its rules are therefore late by that length, and catch up by 10% of its running time. `photostore status` reports a lag of more than a day.
`photostore clock set` ends the lag for rules with a date.

- Two readings do not show which clock is wrong. If the metadata nodes that run differ by more than 15 minutes, their last agreement decides, and without one
  writes get 503 ([why](bugs/slow-host-expires-new-uploads.md)). A gateway decides a smaller difference.
- If a majority of the metadata nodes is slow when the cluster starts, writes are dated early by that error, which is at most a day.
- Versions from before release 0.5.0 have the dates of their gateways' clocks. An `undo` to such a time relies on those dates.

## Further cases and limits

- With a sole metadata node, lifecycle rules run late after each stop by its length, and catch up by 10% of the running time.
- After `clock set`, a time that has occurred twice means its second occurrence.
