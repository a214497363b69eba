# M2351: A load that fails for a misspelled flag holds no job, so jobs finish without its files

Kind: wrong answer
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L2.
`braid load t more.csv --wrokers 2` fails, and a job then gives 1 of 11. The parser of the command line stops before the loader has told its site anything. [M502](M502.md) mended this for a flag's bad value, and left unknown flags.

## What has been done

No fix has been tried yet. The loader could still record a failure for the table that the line names.

## The test

`check/bugs/M2351_load_with_an_unknown_flag_holds_no_job.py` is expected to fail.
