# Z4: A loader's notice that could not be read once holds no job

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. A notice gave `EIO` as its node started, and a query then finished without the failed load's rows. `outbox.Open` took any failure for damage.

## The fix

A node that cannot list or read its notices does not start, and its unit starts it again. [The list of failed reads](failed-reads.md) has the other places.

## What it cost

If a notice can never be read again, the node stays down until the operator deletes it and repeats the site's failed loads, as the error says.

## The test

`TestAnOutboxThatCannotBeReadDoesNotOpenAsAnEmptyOne`.
`check/bugs/Z4_notice_that_could_not_be_read_once_holds_no_job.py` plays it on real processes.
