# The whole table, and files that replace others

## The problem

A table's truth lies in the ledger and in each site's log. Ten changes opted in to a barrier, in three strengths, and the published
table and the whole one had one type. Three that had not opted in gave wrong answers (M5004, M5010, M5011).
Merges likewise used the rule for a new load's copies, and lost rows (M5007).

## What a change may go by

`tabledb.Whole` is a version whose sites have paused, and only `History.Whole` and `History.WholeInReach` make one. The functions that
decide by which rows there are take it. Making one also notes that the change relies on the pause, so that it is lifted (M5009).
`History` still has every method, since jobs and loads rightly use the published table. So the type guards the functions that take it, and no others.

| For a site that does not answer | Outcome |
|---|---|
| Refuse every such change | Right, but one dark site would stop every correction. Kept for a column's or a table's drop, a narrower type and residency, which cannot be mended afterwards |
| Go on, and warn | What drops did. The rows and seals stayed, with no sign to any job |
| Apply the drop to the tail on its return | Rejected. A dark site cannot know whether its load came before the drop or was the reload after it. Only clocks say, and a slow one would delete a confirmed correction |
| Owe every load that the drop would have taken | Safe, but to drop a day and load it again is the usual order, and would always need an operator |
| **Owe those that the clock dates before the drop** | Chosen. A slow clock costs a wait, and a fast one leaves what the warning had left. A seal needs no clock, since its rows are gone in either order |

Wrong guess: that the record of missed drops could fall back on "every partition" when it grew. A tester held a sound night with seventeen
drops (M7551), and with one drop of a year (M7556). It now loses precision only among old dates.

A later listing of an attachment takes no barrier, since it is part of every job. It is judged afterwards, as a revert is for a dark site (M7052).

## Copies

| A merge while a node is down | Outcome |
|---|---|
| Make as many copies as the members have | Nobody knows that, since the node that is down cannot be asked |
| Merge, and keep the members until it returns | Every row on disk twice, and a second kind of life for a load |
| **Do not merge until all copies can be made** | Chosen. It touches only sites with fewer than three nodes up, which publish one by one and fold later |

`ErrListLost` was thought to make a publication skip a list's second site for good. It does not, since the other sites fetch what they lack
every five seconds, and to wait would only hold up seals. Of its seven users, only a listing forgot anything, and that now stops at `ErrHoldersDown`.

## Healing a merged load

| Option | Outcome |
|---|---|
| Mask each healed member's rows in the lost load | Slices and copies go by a load's partition, and would count those rows twice |
| Write the lost load again without the member | Its splits on nodes that are only down would lose their owner |
| Drop it, and owe each file | Gives up rows that may come back |
| **Keep parts outside the table, and swap once** | Chosen (M7053). Jobs, pins and slices see an ordinary heal |

## Not done

Two sites that confirm one file still wait for the user. A rule would have to delete a confirmed load, and equal bytes may be meant.
