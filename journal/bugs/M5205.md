# M5205: `day = yesterday` is released at midnight in UTC, though a western site's day has eight more hours.

Kind: wrong answer
Status: fixed

## Who found it

The tester of plans and waits, at a97ca6ca.

## How it showed

Wrong answer. Plain use. docs/waiting.md: a job with an upper bound "on `ts` or the partitions' date" waits until every site's watermark has reached it. docs/guarantees.md: "a stated watermark proves that a site has loaded all of a date".

The folders go by the date in Los Angeles. Site b states `--through` after each batch, truthfully, and has come to 18:00 there. `WHERE day = 'D'` runs at once and gives 252 of 288 rows, with no warning, although the job runs in that zone. `WHERE ts::DATE = 'D'` waits, and gives 288. `day = 'D' AND ts::DATE = 'D'` is short too. With `--lateness` alone the job waits, since rows never close the newest partition. It repeated 3 times in 3.

## The cause

The same `namesOf` ends the date D at 00:00 UTC, and `Stream.Watermark` takes a stated time as it is. Every earlier partition of that site shows rows up to eight hours past its UTC end, but only rows before a partition's start are looked at (`leadsOf`), and only for seals. By reading, an Iceberg writer's stated progress takes the same path.

## The fix

A bound on the partitions' date is turned into a time of the column by the site's own offset: zero if its rows allow that, else that of the job's zone if they allow that, and else the latest that they allow. A seal counts in the partitions' terms, as it is. [Two clocks](../two-clocks.md) has the design.

## What it cost, and what is left

A site whose rows run past their folders' dates, and which states `--through` midnight in UTC, now holds jobs on that date. It must state the true time, or seal. A western site that has never had a row past midnight in UTC cannot be told from one in UTC.

## The test

`check/bugs/M5205_western_date_is_released_at_midnight_in_utc.py`, and `TestInAnyZoneAWithheldRowHoldsItsJobAndNothingElseDoes`.
