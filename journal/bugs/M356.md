# M356: A comment or a longer name hides an unused --param, and a night passes off old rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. The file that took `$day` had gone from a night's folder, and another had `-- The total of $day.` or used `$days`. The night succeeded, with the night before's rows.
`refuseUnusedParams` searched the files' raw text.

## The fix

It goes by the same tokens that parameters are bound by, file by file.

## What it cost

Nothing.

## The test

`TestOrdinaryMistakesGiveNoWrongAnswer` in `cmd/braid`, case "a parameter that is only mentioned", seen to fail without the fix.

## Attempts to break it

An independent tester submitted twelve folders to a real node. Those with `$day` only in a comment, a nested comment, a string, a quoted name, a longer name or in capitals did not run. The five that really used it did, also after an apostrophe in a comment or a byte order mark.
