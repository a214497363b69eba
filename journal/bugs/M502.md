# M502: A load with clashing flags, or a malformed number or duration, holds no job

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked M440's fix found it. `braid load` with `--replace --skip-loaded`, `--patience 5` or `--workers ''` was refused by the parser of the command line before it had told the site anything, so jobs finished without its files.
A load which was refused in a sealed partition also said that jobs would wait, though none does.

## The fix

No flag of `braid load` stops the parser for its value any longer. The mistake is noted, and the command gives up as for any wrong flag. The clash is checked there too. A line with an unknown flag, or a flag without a value, says that it holds no job.
A failed load's error now names the cases in which no job waits.

## What it cost

Such a command holds jobs until it is repeated rightly or forgone.

## The test

`TestALoadWithClashingFlagsOrAMalformedValueHoldsJobs` in `cmd/braid`, which was seen to fail without the fix. The tester's case was rerun on real nodes, and passed.

## Attempts to break it

An independent tester ran 22 odd command lines on real nodes. Every load that failed held jobs, and a right repeat released them, but for three lines that said that they held none.
Those had an unknown flag or a flag without a value, or else a stray quote in `--columns`, which is thus a value that still stops the parser.
