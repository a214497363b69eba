# M440: A load with a flag's wrong value holds no job, and does not say so

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester suspected it, and a test confirmed it. `braid load` with an unknown `--encoding` or a malformed `--type` exited with 2 before it had told the site anything. If the site had other rows of the date, jobs finished without its files, and the date could be sealed.

## The fix

Such a command announces itself, searches its paths and gives up, as one that meets a bad file does (`load.GiveUp`). It still exits with 2. One that names no local path says that it holds no job.

## What it cost

A mistyped flag now holds jobs until the command is repeated rightly or forgone, and its error comes after the search for files.

## The test

`TestALoadWithAWrongFlagHoldsJobsLikeAnyThatFails` in `cmd/braid`. It was seen to fail without the fix.

## Attempts to break it

On real nodes, an independent tester ran eight wrongly written loads, such as a bad encoding, type, quote or date format, or an empty path beside a good one. Each held the job until it was repeated rightly, and a wrong flag on files that the table had held none.
`--replace` with `--skip-loaded`, `--patience 5` and `--workers x` still held no job (M502).
