# A reading of the tests that changed or came after 66e960da

A second reader, a model, read every change to a test, script or tested example that existed at that commit. It also read the new scripts, and the new Go tests that use a cluster.
The other new Go tests were searched for clocks, sleeps and unseeded chance.

## Changes that no other file mentions

- Three tests of a newer format now name 11, since 10 is today's. That left no case of a data folder in format 9, so one was added.
- The house rules list the package `partition` as pure, and allow `Service` two methods fewer. Both are stricter.
- Promise 6d has another example, since a date that every site skipped is now a wait.

The one test that was loosened is [the model test of waiting](owing-by-default.md), which is newer than that commit.

## What could have failed now and then

These were found by reading, and none was seen to fail.

| Script | What it counted on | Now |
|---|---|---|
| M2552 | That one of 100 tables would get a copy at the same site as the first. That goes by measured rates | An earlier rule puts both at a and c, and is ended. The backup's file still stays at c. It was not run again without the fix |
| M2558 | That both sites heed a new quota at once | It waits for both refusals |
| M2562 | That a backup begins within a patience of 1 s | It has 15 s |
| M2563 | That the wrong copy is made within 60 s. A slower one would have passed for a fix | The trial waits up to 300 s, and the control as before |
| M2714 | That the day does not end while it runs | It does not begin in the day's last ten minutes |
| `with_clock` | That no other thread starts a process while the binary is open for writing | Another process writes it |

## Other dates and hours

The rules for waiting go by the clock, so tests were run with the clocks of braid and of the test shifted together. Files' times were not shifted.

| Tests | Times in UTC | Result |
|---|---|---|
| Y7 | 00:20, 09:20, 15:20, 16:20, 22:20 and 23:20 on a Tuesday | Passed |
| Y1, Y2, Y12, Y13, Y26, Y30 to Y34, W13, M2350, M2353, M2354, M2356, M2529, M2641 | 2027-02-01 00:05, 2028-02-29 23:30 | As their status says |
| `owing.txtar`, `names.txtar`, `replace.txtar`, `TestAJobThatHadToWaitIsWarnedToo` | 2027-03-01 00:10, 2029-07-15 23:10 | Passed |
| `late.txtar`, the tutorial | 2027-03-01 00:10 | Passed, except for `frame.py`. Its clock was not shifted, so it refused the certificate |
| J1, before the fixes of M2701 to M2717 | 2027-01-10 13:10, 2027-01-12 00:30, 2027-02-01 22:30 | Passed |
| 40 other scripts that read the clock, also before those fixes | 2027-02-02 03:10 | 38 passed. B12 and M322 have no verdict, since they use `psql`, whose clock was not shifted |
| M2712 | Seven hours of a Tuesday | Passed |
| M2705, M2706, M2709, M2710, M2713, M2714 | 2027-01-11 00:10, 2027-03-01 10:30, 2027-03-31 23:00 | Passed |
| M2701 to M2704, M2708, M2711, M2715 to M2717 | 2027-02-01 22:10 | As their status says |
