# M2369: Jobs on an attached table wait while its store refuses the site's lead, though other nodes could list it

Kind: crash or hang
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under R28.
The store answers one of two nodes with `RequestTimeTooSkewed`. If that is the lead, it asks again and again, and the job waits. [M1380](M1380.md) moves the reading of files to another node, but only the lead lists.

## What has been done

No fix has been tried yet. A listing that is refused could go to another node too.

## The test

`check/bugs/M2369_store_that_refuses_the_lead_holds_jobs.py` is expected to fail.
