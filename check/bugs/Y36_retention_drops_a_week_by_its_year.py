"""Retention drops only partitions older than it says (promise 17e).

A table has year=/week= folders, by ISO weeks. Week 53 of 2020 ran to 3 January 2021, and the policy keeps all days from 1 January 2021 on.
That week must stay, or the policy be refused. It stays in the control, whose weeks are named by their Mondays. A week of 2019 shows when expiry has run.
"""
import datetime

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
days = (today - datetime.date(2021, 1, 1)).days
scanned = datetime.date(2019, 6, 5), datetime.date(2021, 1, 3), today - datetime.timedelta(7), today

with plain("a/1") as c:
    def keep(table, name):
        for day in scanned:
            (folder := c.root / table / name(day)).mkdir(parents=True)
            (folder / "rows.csv").write_text(f"scanned\n{day}\n")
        c.must("load", table, c.root / table)
        return c.run("retain", table, "--days", days, "--drop-now")

    oldest = lambda table: c.sql(f"SELECT min(scanned) FROM {table}")[1]
    c.must("policy", "--replaced", "2s")  # which makes retention look that often
    kept = keep("numbered", lambda day: f"{day:year=%G/week=%V}")
    for control in "control", "second":  # Once a second round has begun, the first has been through every table.
        assert keep(control, lambda day: f"week={day - datetime.timedelta(day.weekday())}")[0] == 0
        assert c.until(lambda control=control: oldest(control) == ["2021-01-03"], 120), oldest(control)
    left = oldest("numbered")
    assert left, "the query failed"
    verdict(left in (["2019-06-05"], ["2021-01-03"]), (kept, left))
