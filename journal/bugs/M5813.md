# M5813: A file of no known format ends a follower, and jobs finish without the folder's later lines.

Kind: wrong answer
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "A file of no known format is refused, since it may hold rows" (docs/files.md), and "When a load fails, jobs that may read its partitions wait" (docs/loading.md).

A service writes `app.pid` beside its followed `app.json`. The follower exits with a clear error, but records no failed load. Jobs finish with 200 of 300 rows and no warning. After a plain load that meets the same file, jobs wait.
It repeated 4 times in 4.

## The cause

`round.search` in internal/run/follow/round.go returns the error of `load.Search`, and `Run` ends on it. Only `Load` tells the site of a failure, and no batch has been made.

## The fix

A search goes on after a trouble. What two rounds in a row cannot load is owed in its partition until it has gone, and the other files are loaded. See [the design](../following-by-ranges.md).

What it cost: nothing.

## The test

`check/bugs/M5813_stray_file_ends_a_follower_and_no_job_waits.py`, and `TestAFollowerOwesWhatItCannotLoadAndGoesOn` in internal/serve/service.
