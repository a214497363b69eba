"""A missing label holds a job whose filter passes none of the labels that the site has for that date (docs/sql.md; promises 4 and 6d).

A site has had region=eu and region=us in every partition, and has no us at all for yesterday. A job on yesterday's us must wait.
It does in the control, whose table is daily. The trial's has two folders a day.
"""
import datetime

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: today - datetime.timedelta(ago)

with plain("a/1") as c:
    def play(table, parts):
        for n, (ago, part, region) in enumerate(itertools.product((4, 3, 2, 1), parts, ("eu", "us"))):
            if (ago, region) != (1, "us"):
                (folder := c.root / table / f"day={day(ago)}" / part / f"region={region}").mkdir(parents=True)
                (folder / "rows.csv").write_text(f"k\n{n}\n")
        c.must("load", table, c.root / table)
        return c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE day = '{day(1)}' AND region = 'us'")

    control = play("daily", [""])
    assert control[0] == 1 and "rules out" in control[2], control
    hourly = play("hourly", ["hour=00", "hour=12"])
    verdict(hourly[0] == 1 and "rules out" in hourly[2], hourly)
