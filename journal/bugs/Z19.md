# Z19: A failed read of `ledger-mark` lets an old disk pass

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. A lone node started on an old copy while `ledger-mark` gave `EIO`, and summed 1 for 1001. `readMarks` took any error for absence, and the member then wrote over the proof.

## The fix

The member does not start until the file reads or is absent, and tries again by itself. [The list of failed reads](failed-reads.md) has the other places.

## What it cost

While the file cannot be read, that member is out. After three tries the other voters may replace it.

## The test

`TestAMemberWaitsForAFileThatCannotBeReadAndKeepsItsSeat`.
`check/bugs/Z19_failed_read_of_the_mark_lets_an_old_disk_pass.py` plays it on real processes.
