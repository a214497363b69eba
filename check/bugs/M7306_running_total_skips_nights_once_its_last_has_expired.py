"""A running total refuses a night that skips a date, also if the date of its last run has expired since.

The total has day 1, and is next run for day 4. The trial's table keeps two days, and the control's keeps all.
"""
import datetime

from plain import plain
from trial import eventually, verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    def night(table, n):
        sql = f"SELECT sum(k) AS k FROM (FROM {table}_total UNION ALL SELECT k FROM {table} WHERE day = $day)"
        code, _, error = c.run("submit", "--wait", "--name", f"{table}_total", sql, "--param", f"day={day(n)}", "--request-id", f"{table}-{n}", limit=180)
        assert code is not None
        return code, error

    def begin(table):
        c.must("submit", "--wait", "--name", f"{table}_total", "SELECT 0 AS k")
        assert night(table, 1)[0] == 0

    c.must("policy", "--replaced", "2s")  # which makes retention look that often
    for table in "control", "scans":
        c.load("a", table, [1], f"day={day(1)}")
        begin(table)
    c.must("retain", "scans", "--days", 2)
    for table in "control", "scans":
        for n in 2, 3, 4:
            c.load("a", table, [n], f"day={day(n)}")
    eventually(lambda: c.sql("SELECT sum(k) FROM scans")[1] == ["7"], "only the days 3 and 4 were left")
    control = night("control", 4)
    assert control[0] != 0 and "would pass over" in control[1], control
    ended, total = night("scans", 4), c.sql("FROM scans_total")[1]
verdict(ended[0] != 0, f"day 4 gave {ended} after day 1, and the total is {total} and not 10")
