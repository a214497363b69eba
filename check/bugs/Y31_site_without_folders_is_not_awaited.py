"""On a table that is partitioned by date, a job waits for each site that loads it and lacks a date (promises 4 and 6a).

Site a has day= folders. Site b has a file for each day, with the day as a column, which braid accepts. B is late with yesterday.
The job must wait until b has loaded that file. In the control b has folders too.
"""
import datetime

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: today - datetime.timedelta(ago)

with plain("a/1", "b/1") as c:
    def play(table, at_b):
        for site, ago in ("a", 3), ("a", 2), ("a", 1), ("b", 3), ("b", 2):
            path = c.root / table / site / (at_b if site == "b" else "day={}/scans.csv").format(day(ago))
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(f"k,day\n{site}{ago},{day(ago)}\n")
            if (loaded := c.run("load", table, path, site=site))[0] != 0:
                return loaded
        return c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE day = '{day(1)}'")

    control = play("control", "day={}/scans.csv")
    assert control[0] == 1 and "site b has not loaded" in control[2], control
    late = play("flat", "scans-{}.csv")
    (last := c.root / "flat/b/last.csv").write_text(f"k,day\nb1,{day(1)}\n")
    c.must("load", "flat", last, site="b")
    whole = c.answer_or_wait(f"SELECT count(*) AS n FROM flat WHERE day = '{day(1)}'")
    verdict(late[0] == 1 and "site b has not loaded" in late[2] and whole[1] == "n\n2", (late, whole))
