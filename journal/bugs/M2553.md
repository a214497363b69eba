# M2553: A node whose clock has passed midnight early skips the files of a day that retention still keeps, and jobs finish without their rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

A table kept two days, so on the 9th it had the 7th. The clock of b, one of three sites, was 13 hours ahead. Its load of a growing folder had a late file of the 7th.
The load exited with 0, and noted that files "from before 2027-01-08" were passed over. A query on the 7th then gave 12 instead of 112, with no warning. The same load at site a counted.

It showed in every run. In two more, of one site and of three, the late file was the load's only one. That load was refused, and said that jobs would wait, but they finished without its rows.

The wrong clock is that of `with_clock`. A clock that is an hour ahead does this for an hour each day, and only to the oldest day that is kept.

## The promise

Promises 95 ("No one clock expires anything early") and 36 (wrong clocks change no answer). docs/install.md lets a clock be wrong by hours, and the doctor says of one that "answers stay right".

## The cause

Expiry goes by the time that most clocks agree on, but a load goes by the node's own: `passOverExpired(..., time.Now())` in ledger/load.go, and `passingOver` in ledger/retention.go.
`wouldExpire(time.Now())` in ledger/announce.go likewise leaves that day out of a failed load's record. The day is not noted as passed over, because it is taken to be about to expire.

## The proposed fix

Pass over only what has expired by the time that most clocks have reached, or by the horizon that the keeper has recorded. If no such time is known, load the file: it costs nothing but its later expiry.

## The fix

A load leaves out files by the time that most clocks agree on. If there is none, it goes by the time at which the table's rows last expired.

## What it cost

A load of a table with a retention policy may have to read the other sites' clocks, at most every few seconds.

## The test

`check/bugs/M2553_clock_ahead_makes_a_load_skip_a_kept_day.py`, which shows the bug without the fix.
