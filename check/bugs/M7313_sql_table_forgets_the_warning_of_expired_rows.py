"""The readers of a table that was computed without expired rows are warned, for as long as it has those results.

The control reads the table as it was created. The trial reads it after an INSERT of another row.
"""
import datetime

from plain import plain
from trial import eventually, verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    c.must("policy", "--replaced", "2s")  # which makes retention look that often
    for n in 1, 8, 9:
        c.load("a", "scans", [n], f"day={day(n)}")
    c.must("retain", "scans", "--days", 3, "--drop-now")
    eventually(lambda: c.sql("SELECT count(*) FROM scans")[1] == ["2"], "the old day had expired")
    c.must("sql", "CREATE TABLE totals AS SELECT count(*) AS n FROM scans")
    control = c.sql("SELECT sum(n) FROM totals")
    assert control[1] == ["2"] and "have expired" in control[2], control
    c.must("sql", "INSERT INTO totals VALUES (0)")
    answer = c.sql("SELECT sum(n) FROM totals")
    assert answer[1] == ["2"], answer
verdict("have expired" in answer[2], f"the query gave {answer}")
