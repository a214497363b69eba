"""A filter on a date keeps that day's rows (promise 1), also on the day when Berlin's clocks go back.

All rows are from the last hour of that day. The control asks by a range of times.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    c.must("sql", "CREATE TABLE late AS SELECT TIMESTAMPTZ '2024-10-27 23:10:00+01' + to_minutes(range) AS ts FROM range(6)", limit=240)
    control, seen = (c.must("sql", "--format", "csv", "--time-zone", "Europe/Berlin", f"SELECT count(*) FROM late WHERE {test}", limit=240).split()[1]
                     for test in ("ts >= '2024-10-27' AND ts < '2024-10-28'", "TRY_CAST(ts AS DATE) = '2024-10-27'"))
assert control == "6", control
verdict(seen == "6", f"the filter keeps {seen} of 6 rows")
