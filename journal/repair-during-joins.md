# Where a repair goes while disks are joining

## Problem

A plan gave each vacancy to a node below its share. With 30 joins or retirements a month, some new disk is filling most of the time, so a few
new disks received a whole repair. The chance of losing three copies grows with the square of the repair time. The simulation in `test/churn` showed this.

## Options

These figures are from 930 disks and 0.1 years, with three failed disks.

| Rule | Time without the third copy, for the mean vnode |
|---|--:|
| The node with the least to repair, among those that stay within 1.3% of their share | 109 min |
| The same, but each node may also take 1.3% of its share in repairs, whatever it holds (chosen) | 55 min |

The first rule was a wrong guess: during a join, every old disk is 3% above its new share, so none had room. The chosen one copied 1.46 PB instead of 1.44 PB,
because an old disk takes a repair and gives another vnode to a new disk. Over five years its mean is 71 minutes, as the vnodes grow from 76 to 160 GB.
Giving every vacancy to the emptiest node instead took 175 minutes, and some vnode lacked a copy for 515 hours instead of 134. It copied 0.6% less.
The former planner had 133 minutes over the first two years.

## A rack that returns

After an outage longer than the repair delay, a rack received random vnodes, while the copies that replaced its own ran to their end. A plan now gives an unfinished
vnode back to a former owner that is below its share. With 90 disks and three outages of 4 hours, the time below three copies fell from 39 to 18.5 hours, and
the bytes copied in the year from 2.18 to 1.99 PB, although the second run also had a failed disk.
