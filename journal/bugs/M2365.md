# M2365: Jobs wait for as long as an attached log keeps changing between its listing and its reading

Kind: crash or hang
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L26.
A file is read only in the version that was listed, and a changed one has the location listed again ([M200](M200.md)). The script's store adds a row before each read. After five reads the job still waits, and it finishes once the log rests.

## What has been done

No fix has been tried yet. A listing could take the version that it reads or, of a file that only grows, the bytes that it listed.

## The test

`check/bugs/M2365_log_that_keeps_changing_holds_jobs.py` is expected to fail.
