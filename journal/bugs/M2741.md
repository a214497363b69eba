# M2741: With `--date-format %Y%m%d`, a column of eight-digit ids silently becomes dates of the year 1001, or the night's load is refused.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

Each file has `order_id` and `day`, and is loaded with `--date-format %Y%m%d --type day=DATE`.

- A first load with the ids 10010101 to 10010120 succeeds, and `min(order_id)` is `1001-01-01`.
- A table whose `order_id` is already a BIGINT refuses the night whose ids all happen to look so.
- A first load of the ids 48210001 to 48210500 is refused, since some look like dates. Any large set of eight-digit numbers has such values.

It showed on every run. It is a regression: 66e960da does the right thing.

## The promise

A load keeps each value as it was written, and the same flags serve every night.

## The cause

Since 13088ff3, `dateFormats.refine` in internal/base/textfile/shape.go tries the formats on every integer of every column, and accepts any year. `refuseIdleDateFormat` then refuses even a column that the table has as a number.

## The fix

Digits are inferred to be a date only in the years 1800 to 2199, or as 9999-12-31 (`isLikelyDate`). A table's `BIGINT` column is not refused if another column of the files has the dates.

## What it cost, and what is left

Other years need `--type`. A new column of IDs between 18000101 and 21991231 can still pass for dates, and needs `--type` too.

## The test

`check/bugs/M2741_date_format_turns_ids_into_dates.py`.
