# M143: An attached copy in another day counts while its location has under three partitions

Kind: wrong answer
Status: fixed

## How it showed, and its cause

docs/analysts.md admitted it. Such a copy is refused only where the location has shown that its files do not come again day after day, and that took three partitions.

## The fix

Two partitions with many different rows now show it, if they differ in the columns in which the copy differs from its original.

With one there is nothing to go by: the second day of a list that seldom changes is, byte for byte, the same as a stray copy. To refuse it would fail the second night of every such table, with nobody there to give a flag.

## What it cost

A snapshot that changed wholly on its second day, and not at all on its third, needs `braid attach --append` once.

## The test

The story `copyOnTheThirdDay` in internal/run/attach/strict_test.go, which failed without the fix.

## Attempts to break it

On a real node, an independent reader attached snapshots day by day: equal ones, ones that drift, and ones of one row. All counted.

**Two broke the first version,** which counted any two partitions: a snapshot of two countries failed on its second night, and so did one that began with a day without rows. The story `secondDayOfASnapshot` failed without the narrower rule.
An unchanged snapshot with three or more partitions a day still needs `braid attach --append` once, as it did before, since it cannot be told from a copy of a day of hourly logs.

A second reader ran five tables of three days on a real node. A copy of the first or second day on the third was refused. Equal days, days that drift and wholly new days all counted.
