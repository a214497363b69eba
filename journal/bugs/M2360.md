# M2360: If no majority of clocks can correct it, a machine's wrong clock gives jobs a wrong `now()`

Kind: wrong answer
Status: a limit

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L18.
A cluster's only machine restarts with its clock two days ahead, and `now()` is two days ahead. [M322](M322.md) goes by most clocks, and here there is no other. Such a machine also [expires data](deletions.md) by its own clock, which was not played.

## Why no fix is possible

To a lone machine, a clock that has jumped two days is the same as having been off for two days. Of two machines that disagree, neither can tell which is right. Only a further clock can.

## The test

`check/bugs/M2360_lone_machines_wrong_clock_is_believed.py` is expected to fail.
