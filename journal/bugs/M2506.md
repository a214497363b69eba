# M2506: A job starts on a late site's first file, without the 5 s of quiet, if that file's load had failed before

Kind: wrong answer
Status: fixed

## Who found it

The tester of the core found it by reading the code, and then played it on real nodes.

## How it showed

Site b has no rows of a day, and its first file has failed to load, which stops a loop that loads file by file. A job is submitted, and waits. The file is mended and loaded. The job finished 0.4 s later, on that file alone,
so it would lack the loop's other files. Without the failure it gave the site 5 s for the next load. It showed in both of two runs.

## The promise

docs/waiting.md says: "When a late site's data arrives, the job starts once that site has sealed the date or has loaded nothing for 5 s."

## The cause

`settling.note` (internal/run/driver/settle.go) remembers only the lacks `unloaded`, `partly` and `unreached`. But `MissingInput.add` keeps one reason for each site, and `abandoned` takes the place of `unloaded`.
By reading, `withLoads` does the same with `loading`, for a job that is submitted during the site's first load. A new driver also forgets which sites were late.

## The fix

`MissingInput` keeps the reasons that it leaves out of the message, and `settling.note` reads those too. That covers a failed first load, and one that was under way when the job came.

A new driver still forgets which sites were late. It sees what a job that is submitted at that moment sees, which is the limit of [M2350](M2350.md).

## What it cost

Such a job starts 5 s later, unless the site seals the date.

## The test

`check/bugs/M2506_job_starts_on_the_first_file_of_a_late_site_whose_load_had_failed.py`, which shows the bug without the fix. So does `TestALateSiteWhoseLoadFailedMayLoadTheRestToo` in `internal/run/driver`, without a clock.
