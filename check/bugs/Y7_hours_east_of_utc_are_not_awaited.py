"""A filter with an upper bound needs each date that it passes, even one that no site has yet, up to tomorrow (docs/sql.md; promises 4 and 6a).

An hourly table is named in Osaka's time, nine hours ahead of UTC. The hour that has just ended there has not been loaded, and a job asks for
the twelve hours that end with it. It must wait. The control is the same table named in UTC.
"""
import datetime

from plain import plain
from trial import *

now = datetime.datetime.now(datetime.UTC).replace(tzinfo=None, minute=0, second=0, microsecond=0)
hours = lambda n: datetime.timedelta(hours=n)

with plain("a/1") as c:
    def play(table, last):
        for at in (last - hours(back) for back in range(1, 50)):
            (folder := c.root / table / f"day={at.date()}/hour={at.hour}").mkdir(parents=True)
            (folder / "rows.csv").write_text(f"k\n{at:%d%H}\n")
        c.must("load", table, c.root / table)
        return c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE day + to_hours(hour) BETWEEN '{last - hours(11)}' AND '{last}'")

    control = play("utc", now - hours(1))
    assert control[0] == 1 and "has not loaded" in control[2], control
    osaka = play("osaka", now + hours(9 - 1))
    verdict(osaka[0] == 1 and "has not loaded" in osaka[2], osaka)
