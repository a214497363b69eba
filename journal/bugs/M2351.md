# M2351: A load that fails for a misspelled flag holds no job, so jobs finish without its files

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L2.
`braid load t more.csv --wrokers 2` fails, and a job then gives 1 of 11. The parser of the command line stops before the loader has told its site anything. [M502](M502.md) mended this for a flag's bad value, and left unknown flags.

## The fix

The line is read again without the flags that cannot be parsed. The first word that names a table, and the existing paths after it, are recorded as a failed load (`cmd/braid/load_unreadable.go`). A line with no such words still holds no job, and says so.

## What it cost

Such a command holds jobs until it is repeated rightly or forgone. If the misspelled flag was `--profile` or `--loader`, the failure is recorded under the default one.

## The test

`check/bugs/M2351_load_with_an_unknown_flag_holds_no_job.py`, which showed the bug before the fix. See also `TestALoadWithClashingFlagsOrAMalformedValueHoldsJobs`.
