# M1304: The repeat of an old night exits with 1, though it mends the running total

Kind: wrong exit code
Status: a limit

## How it showed, and its cause

The fix of [M1020](M1020.md) left it. While a total is stuck, the other jobs of its folder go on, and later nights take their names. The repeat of the failed night finishes the total, and reports that those jobs have lost their names.

## Why it is a limit

No total is wrong, and the command prints that the total has finished. Exit code 0 promises that each of the folder's names gives this night's rows. Here some give a later night's, which a scheduler's next step would export as this one's.
To give the names back would undo the later night.

## The test

`check/bugs/M1304_repeat_mends_and_exits_1.py` is expected to fail.
