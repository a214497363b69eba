"""A job waits for a site that lacks an hour which another site has (promises 4 and 6a).

Two sites load three hours a day, and b has only the first of yesterday's. In the trial it also has a row whose hour is NULL, in the folder
that Spark and pyarrow make for that. The job must still wait, as it does in the control.
"""
import datetime

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: today - datetime.timedelta(ago)

with plain("a/1", "b/1") as c:
    def play(table, *more):
        partitions = [(site, ago, hour) for site in "ab" for ago in (3, 2, 1) for hour in (0, 8, 16) if (site, ago) != ("b", 1) or hour == 0]
        for n, (site, ago, hour) in enumerate([*partitions, *more]):
            (folder := c.root / table / site / f"day={day(ago)}/hour={hour}").mkdir(parents=True)
            (folder / "rows.csv").write_text(f"k\n{n}\n")
        for site in "ab":
            c.must("load", table, c.root / table / site, site=site)
        return c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE day = '{day(1)}'")

    control = play("control")
    assert control[0] == 1 and "site b has not loaded" in control[2], control
    late = play("with_null", ("b", 1, "__HIVE_DEFAULT_PARTITION__"))
    verdict(late[0] == 1 and "site b has not loaded" in late[2], late)
