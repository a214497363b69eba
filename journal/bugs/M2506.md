# M2506: A job starts on a late site's first file, without the 5 s of quiet, if that file's load had failed before

Kind: wrong answer
Status: open, a race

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

## The proposed fix

Note that a site lacks a date before the reasons are merged for the message. Have a driver that takes over a waiting job give one quiet period too.

## Why it is open

A fix delays jobs after every failed load of a late site, and there was no time to test that. None has been tried. The script goes by elapsed time, so it can miss the bug on a crowded machine.
