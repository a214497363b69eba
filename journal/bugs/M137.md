# M137: A day of an Iceberg table that is named as text or as a number is not awaited

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [F13](F13.md). While no site had the day, a job finished at once with `date_diff('day', ts, now()) = 1`, a range of `epoch(ts)`, `left(ts::VARCHAR, 10)`,
`ts::VARCHAR LIKE '2027-01-04%'` or an hour by `strftime`. Those filters also waited for gaps on days that they do not read. A day that another site had was awaited rightly.

## The fix

`reach/ranges.go` knows that these keep order, or depend only on the date.

## What it cost

Nothing.

## The test

`TestAFilterNamesIcebergsDaysAsTextOrAsANumber` in `internal/decide/await`, seen to fail without the fix.

## Attempts to break it

An independent reader tried 18 more filters in one process. None ran without a day that another site had. Five did not wait for a day that no site had, which is [M265](M265.md).
