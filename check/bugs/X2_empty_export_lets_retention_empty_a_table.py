"""A table keeps 3 days. Its export broke ten days ago, and last night left a file with only a header, which the nightly load takes.

"Retention never empties a table", and a file without rows does not count as loading a date (docs/sql.md). So the last rows should stay.
The control is a second table with the same rows and policy, which gets no empty file. The policy only makes retention look every 2 s.
"""
import datetime

from plain import plain
from trial import verdict


def day(ago):
    return f"day={datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=ago)}"


with plain("a/1", "b/1", "c/1") as c:
    c.must("policy", "--replaced", "2s")
    for table in ("scans", "control", "witness"):
        for ago in (12, 11, 10):
            c.load("a", table, [ago, 100 * ago], day(ago))
        c.must("retain", table, "--days", "3")  # it asks for no --drop-now, since nothing is due
    c.load("a", "scans", [], day(1))
    c.load("a", "witness", [1], day(1))  # its old rows rightly expire, which shows that retention has looked
    assert c.until(lambda: "have expired" in c.must("tables", "witness"), 90)
    c.load("a", "witness", [2], day(2))
    c.must("retain", "witness", "--days", "1", "--drop-now")
    assert c.until(lambda: c.sql("SELECT count(*) FROM witness")[1] == ["1"], 90)  # A second round has begun, so the first has been through every table.
    assert c.sql("SELECT count(*) FROM control")[1] == ["6"], "the control failed"
    code, rows, _ = c.sql("SELECT count(*) FROM scans")
    assert code is not None, "the query ran out of time"
    verdict(rows == ["6"], f"after a load of no rows, the table has {rows} of its 6 rows (exit code {code})")
