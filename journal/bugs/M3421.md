# M3421: A day that a site loads in many commands counts as whole after the first

Kind: wrong answer
Status: fixed

## How it showed

A site loaded each day in several commands. A job on the last day, after its first command, gave 1 of 31. So did a job on an hourly table's first day, after its morning.

## The cause

`history.has` was true of a date with any rows. [M2350](M2350.md) called that a limit, but the site's earlier dates show that more will come.

## The fix

Such a date stays open until the site has rows beyond it, seals it, or states `--through` (decide/await/open.go). [The journal](../watermarks.md) has the choice of the rule.

## What it cost

A site that loads each night in three commands or more into one partition, or hour by hour without an hour 23, must now end with `--through` or a seal.

## The test

`check/bugs/M3421_day_that_comes_piece_by_piece_counts_as_whole.py`, and `TestADateThatComesPieceByPieceStaysOpen`.
