"""Retention never empties a table (promise 95): its days are counted back from the newest partition if the loads have stopped (docs/ledger.md).

Two tables keep 2 days, and their export broke ten days ago. The control's has left nothing since. The trial's leaves a file with only a header, which
"does not count as loading a date" (docs/sql.md). Both must keep their last two days of rows. A third table shows when a round of expiry has passed.
"""
import datetime

from plain import plain
from trial import *

today = datetime.datetime.now(datetime.UTC).date()

with plain("a/1") as c:
    def load(table, ago, rows):
        (folder := c.root / table / f"day={today - datetime.timedelta(ago)}").mkdir(parents=True)
        (folder / "rows.csv").write_text("k\n" + f"{ago}\n" * rows)
        c.must("load", table, folder)

    count = lambda table: c.sql(f"SELECT count(*) FROM {table}")[1]
    c.must("policy", "--replaced", "2s")  # which makes retention look that often
    for table in "control", "broken", "witness":
        load(table, 11, 1)
        load(table, 10, 1)
        c.must("retain", table, "--days", 2)
    load("broken", 1, 0)
    load("witness", 1, 1)
    assert c.until(lambda: count("witness") == ["1"], 120)
    load("witness", 2, 1)
    c.must("retain", "witness", "--days", 1, "--drop-now")
    assert c.until(lambda: count("witness") == ["1"], 120)  # A second round has begun, so the first has been through every table.
    assert count("control") == ["2"], count("control")
    left = count("broken")
    assert left, "the query failed"
    verdict(left == ["2"], left)
