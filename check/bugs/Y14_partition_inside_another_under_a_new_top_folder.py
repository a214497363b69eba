"""A partition inside one of the site's is refused without --append (promise 59).

A day was loaded as day=D. It is then exported again, partitioned by region too. As day=D/region=eu, the control, that is refused.
As region=eu/day=D it must be refused as well, or the day counts twice.
"""
import datetime

from plain import plain
from trial import *

day = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(1)
rows = f"SELECT i AS id, ['eu', 'us'][1 + i % 2] AS region, DATE '{day}' AS day FROM range(100) t(i)"

with plain("a/1") as c:
    def play(table, columns):
        (c.root / table).mkdir()
        for name, by in ("old", "day"), ("new", columns):
            duck(f"COPY ({rows}) TO '{c.root / table / name}' (FORMAT parquet, PARTITION_BY ({by}))")
        c.must("load", table, c.root / table / "old")
        loaded = c.run("load", table, c.root / table / "new")
        return loaded, loaded[0] == 0 and c.sql(f"SELECT count(*), count(DISTINCT id) FROM {table}")[1]

    control = play("control", "day, region")
    assert control[0][0] == 3, control
    loaded, answer = play("region_first", "region, day")
    verdict(loaded[0] == 3, (loaded, answer))
