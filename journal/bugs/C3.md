# C3: Retention deletes today's rows, because it goes by another date than the documented one

Kind: lost data
Status: open

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md: of two dates "the one called `day`, `date`, `dt`, `ds` or `ts` counts, or else the first"; promise 17e. With `retain --days 30`, and no `--drop-now`, today's confirmed rows are dropped for good in three layouts. In `year=/month=/day=/cohort=2019-03-01` any whole date beats the fields. In `model_year=2019/year=2027/month=/day=` the first column that ends in `_year` is taken for the year. In `day=2027-01-05/departed=2019-03-01T05` the more exact value beats the column called `day`. F2 is a fourth case. Such tables are ordinary.

Cause: period/period.go:92, :132 and :146. Fix: rank the candidates by name first, with the fields as one candidate, and an exact name before a suffix. Better, since this deletes data: have `retain` fix and print the date's column, and refuse a table whose partitions can be read in two ways.

Evidence: reproduced 2 of 2 times with C3_retention_goes_by_the_wrong_date.py.
