"""Only a row that contradicts its folder is refused (promise 61), and an error names the true cause.

Polars partitions by a datetime and keeps that column in each file. Every row has its folder's very time, so the folder must load.
In the control the column is a date.
"""
import datetime

import polars
from plain import plain
from trial import *

with plain("a/1") as c:
    def play(table, values):
        polars.DataFrame({"ts": values, "kg": [1, 2]}).write_parquet(c.root / table, partition_by="ts")
        return c.run("load", table, c.root / table)

    control = play("dates", [datetime.date(2027, 1, day) for day in (4, 5)])
    assert control[0] == 0, control
    times = play("times", [datetime.datetime(2027, 1, 4, hour) for hour in (5, 6)])
    verdict(times[0] == 0, times)
