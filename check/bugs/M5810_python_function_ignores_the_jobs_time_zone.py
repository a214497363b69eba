"""A Python function gets its TIMESTAMPTZ in UTC whatever the job's time zone, so its hours and dates differ from those of SQL in the same job.

In Tokyo, 20:00 UTC is hour 5. SQL's `hour` says so, and so does the same handler as an Arrow function in DuckDB. Braid's function says 20.
The control runs in UTC.
"""
from handlers import call, python_cluster
from trial import verdict

TIME = "TIMESTAMPTZ '2027-01-04 20:00:00+00' + INTERVAL (k) MINUTE"


def hours(c, zone):
    rows = call(c, "(ts TIMESTAMPTZ) RETURNS BIGINT", "(ts): return pc.hour(ts)", f"f({TIME}), hour({TIME})", "--time-zone", zone)
    return rows and set(rows)


with python_cluster() as c:
    assert (control := hours(c, "UTC")) == {"20,20"}, control
    seen = hours(c, "Asia/Tokyo")
verdict(seen in (None, {"5,5"}), f"in Tokyo the function's hour and SQL's are {seen}")
