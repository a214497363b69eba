# C3: Retention deletes today's rows, because it goes by another date than the documented one

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: of two dates "the one called `day`, `date`, `dt`, `ds` or `ts` counts, or else the first"; promise 17e. With `retain --days 30`, and no `--drop-now`, today's confirmed rows are dropped for good in three layouts. In `year=/month=/day=/cohort=2019-03-01` any whole date beats the fields. In `model_year=2019/year=2027/month=/day=` the first column that ends in `_year` is taken for the year. In `day=2027-01-05/departed=2019-03-01T05` the more exact value beats the column called `day`. F2 is a fourth case. Such tables are ordinary.

Cause: period/period.go:92, :132 and :146. Fix: rank the candidates by name first, with the fields as one candidate, and an exact name before a suffix. Better, since this deletes data: have `retain` fix and print the date's column, and refuse a table whose partitions can be read in two ways.

Evidence: reproduced 2 of 2 times with C3_retention_goes_by_the_wrong_date.py.

## The fix

`period.Parse` lists every way to read a name, and ranks them by their columns' names: a usual name, then `year=/month=`, then any other date, then a run's
time, and last a bare number. A more exact value narrows a date only if it lies within it and is named as a time. `period.ColumnsOf` decides for a whole table, and rules out
a column whose other values are no dates. `retain` fixes those columns in the table's head (`Retention.By`) and prints them. A partition expires only if it has a date in those
columns, and every other reading of its name is old too.

## What it cost

A partition with a later second date, or an identifier that reads as a future date, stays until that date is old. A table whose folders change their form needs `retain` again. The head and `api.Table` have a new field.

## The test

`TestTheColumnsNamesDecideBetweenTwoDates`, `TestAPartitionExpiresOnlyIfAllItsDatesAreOld` and `TestNumbersThatLookLikeDatesDoNotExpire`, each seen to fail without the fix.

## Attempts to break it

An independent reader looked for names by which retention still deletes young rows, and found two. Both are fixed, and their tests were seen to fail.

- One partition without its date, as `day=__HIVE_DEFAULT_PARTITION__/cohort=2019-03-01` or `day=09.03.2024/cohort=...`, made `cohort` one of the table's date columns, and was deleted by it. It now has no date (`TestAPartitionWithoutItsDateDoesNotExpireByAnother`).
- `month=2023-12-01`, as `date_trunc` writes it, was taken for one day, so rows of 31 December expired 30 days early. So did weeks, quarters and years. The column's name now says how long it lasts (`TestAMonthThatIsNamedByItsFirstDayExpiresByItsLast`).
