"""A job waits for a site that loads the table and lacks its date (promises 4 and 6a).

Site b's history came in one load, which is dropped by its id to be loaded again, as braid's refusals advise. Meanwhile b is late with yesterday.
In the control the same days are dropped at all sites, and the job waits for b.
"""
import datetime
import json

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()
day = lambda ago: f"day={today - datetime.timedelta(ago)}"

with plain("a/1", "b/1") as c:
    for site, ago in ("a", 3), ("a", 2), ("a", 1), ("b", 3), ("b", 2):
        (folder := c.root / site / day(ago)).mkdir(parents=True)
        (folder / "rows.csv").write_text(f"k\n{site}{ago}\n")

    def play(table, by_id):
        c.must("load", table, c.root / "a", site="a")
        load = json.loads(c.must("load", table, c.root / "b", "--json", site="b"))["load"]
        for what in [("--load", load)] if by_id else [("--partition", day(3)), ("--partition", day(2))]:
            c.must("drop", "--table", table, *what)
        return c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE day = current_date - 1")

    control = play("control", False)
    assert control[0] == 1 and "site b has not loaded" in control[2], control
    dropped = play("by_id", True)
    verdict(dropped[0] == 1 and "site b has not loaded" in dropped[2], dropped)
