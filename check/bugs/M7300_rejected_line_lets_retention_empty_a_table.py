"""Retention never empties a table: if the export has stopped, the days count back from the newest rows.

Two tables keep two days, and their export broke ten days ago. Yesterday's file has a header in the control, and a header and one bad line in the trial.
Both must keep their last two days. A third table shows when a whole round of expiry has passed.
"""
import datetime

from plain import plain
from trial import eventually, verdict

today = datetime.datetime.now(datetime.UTC).date()

with plain("a/0") as c:
    def load(table, ago, lines):
        (folder := c.root / table / f"day={today - datetime.timedelta(ago)}").mkdir(parents=True)
        (folder / "export.csv").write_text("id,kg\n" + lines)
        c.must("load", table, folder, "--on-error", "quarantine")

    def count(table):
        return c.sql(f"SELECT count(*) FROM {table}")[1]

    c.must("policy", "--replaced", "2s")  # which makes retention look that often
    for table in "control", "broken", "witness":
        load(table, 11, "11,5\n")
        load(table, 10, "10,5\n")
        c.must("retain", table, "--days", 2)
    load("control", 1, "")
    (folder := c.root / "broken" / f"day={today - datetime.timedelta(1)}").mkdir()
    (folder / "export.csv").write_text("id,kg\nERROR: connection refused\n")
    if c.run("load", "broken", folder, "--on-error", "quarantine")[0] != 0:  # To refuse the file would be right too.
        c.must("forgo", "broken")
    load("witness", 6, "6,5\n")
    eventually(lambda: count("witness") == ["1"], "a round of expiry had begun")
    load("witness", 2, "2,5\n")
    eventually(lambda: count("witness") == ["1"], "a second round had begun")
    assert count("control") == ["2"], count("control")
    left = count("broken")
    assert left, "the query failed"
verdict(left == ["2"], f"the table has {left[0]} of its 2 rows")
