# M5201: East of UTC, a job without a bound does not wait for the end of yesterday, and a staging table is cut short.

Kind: wrong answer
Status: fixed

## Who found it

The tester of plans and waits, at a97ca6ca.

## How it showed

Wrong answer. Plain use. docs/waiting.md: a job without a bound "waits until every site has passed the last midnight". This is M3423 in another form.

The watermark's column is a plain `TIMESTAMP` by the local clock, and jobs run with `--time-zone Asia/Tokyo`. Site b has delivered yesterday up to 18:00. The job `FROM t` runs at once, with the warning that every sound night has. A second job that counts yesterday in its output gets 202 of 288 rows. The same night in UTC waits for b, and gives 288. A job with the bound `ts < current_date` compares with 00:00, so the two kinds of job disagree about midnight. It repeated 3 times in 3.

## The cause

`BoundSearch.lastMidnight` in internal/decide/await/watermark.go turns the job's midnight into UTC, which is 15:00 of yesterday. That is compared with a watermark which has no zone, and the filter then cuts by the same value.

## The fix

Midnight is found in the terms of the watermark's column. A column without a zone may be in UTC or in the job's zone, so the later of the two midnights counts. It does not if the slower of those clocks has yet to show it and no row rules that clock out, since a sound night would then wait for hours. [Two clocks](../two-clocks.md) has the design.

## What it cost, and what is left

West of UTC, a job on local times no longer waits for the eight hours or so that it did. If no site has ever delivered a row within the zone's offset of its time, and the job runs within that offset after midnight, braid cannot tell the clocks apart, and takes the earlier midnight. The job's warning then names the cutoff.

## The test

`check/bugs/M5201_staging_job_east_of_utc_cuts_yesterday_short.py`, and `TestInAnyZoneAWithheldRowHoldsItsJobAndNothingElseDoes`.
