# M5205: `day = yesterday` is released at midnight in UTC, though a western site's day has eight more hours.

Kind: wrong answer
Status: open

## Who found it

The tester of plans and waits, at a97ca6ca.

## How it showed

Wrong answer. Plain use. docs/waiting.md: a job with an upper bound "on `ts` or the partitions' date" waits until every site's watermark has reached it. docs/guarantees.md: "a stated watermark proves that a site has loaded all of a date".

The folders go by the date in Los Angeles. Site b states `--through` after each batch, truthfully, and has come to 18:00 there. `WHERE day = 'D'` runs at once and gives 252 of 288 rows, with no warning, although the job runs in that zone. `WHERE ts::DATE = 'D'` waits, and gives 288. `day = 'D' AND ts::DATE = 'D'` is short too. With `--lateness` alone the job waits, since rows never close the newest partition. It repeated 3 times in 3.

## The cause

The same `namesOf` ends the date D at 00:00 UTC, and `Stream.Watermark` takes a stated time as it is. Every earlier partition of that site shows rows up to eight hours past its UTC end, but only rows before a partition's start are looked at (`leadsOf`), and only for seals. By reading, an Iceberg writer's stated progress takes the same path.

## The fix

None yet. The finder proposed this. A bound on the partitions' date ends as much later than midnight as the site's rows have ended after their partitions, whatever the watermark comes from.

## The test

`check/bugs/M5205_western_date_is_released_at_midnight_in_utc.py`.
