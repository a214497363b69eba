# Z11: `cancel NAME` stops other jobs if a folder has that name

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; plain use. Promise 24e.

The working folder has `billing.sql` and `billing/tax.sql`. `braid cancel billing` exits with 0 and cancels `tax`, which it says. `billing` goes on and publishes. A repeat says "no such job is waiting or running", with exit code 0, while `billing` waits. Seen 3 of 3 times.

Cause: `jobNamesIn` in cmd/braid/cancel.go prefers a folder with `.sql` files, and the job is never looked for. Fix: refuse a word without a slash that means both, and advise `./billing` or the job's id.

## The fix

`cancel` refuses a word without a slash that is both a folder of jobs and a job, and says how to name each. A folder's jobs are also matched in any case.

## What it cost

One more call when a folder is named without a slash.

## The test

The script of Z11 in `check/bugs`, which shows the bug without the fix.
