# M700: `braid declare --sites ""` ends the wait for sites and seals

Kind: wrong answer
Status: fixed

## How it showed, and its cause

It was passed on as a lead, as the twin of [M533](M533.md), and the engineer who fixed it confirmed it. An empty `--sites` was the way to end a declaration, so a script's unset variable ended it with exit code 0, and jobs then waited for no seal. An empty `--seal-by` likewise declared the table without seals.

## The fix

The command refuses an empty `--sites` or `--seal-by`, and `--irregular=false` alone. `braid declare TABLE --end` ends a declaration.

## What it cost

A script that ended a declaration with `--sites ''` now exits with 2, and is told to use `--end`. The API is unchanged: a request without sites ends it.

## The test

`TestOrdinaryMistakesGiveNoWrongAnswer` in `cmd/braid`, case "a declaration with an unset variable", seen to fail without the fix.

## Attempts to break it

A tester who did not write the fix tried eleven command lines. `--sites` with nothing, a comma or a space was refused, and so was `--end=false`. `--irregular`, with sites or without, and a repeated `--end` worked. Nothing was found.
