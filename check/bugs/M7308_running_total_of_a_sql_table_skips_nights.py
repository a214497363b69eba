"""A running total refuses a night that skips a date, also if its table was made in SQL.

The total has day 1, and is next run for day 3. The control reads a loaded table, and the trial a SQL table with the same rows and partitions.
"""
import datetime

from plain import plain
from trial import verdict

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

    for n in 1, 2, 3:
        c.load("a", "scans", [n], f"day={day(n)}")
    c.must("sql", f"CREATE TABLE daily PARTITIONED BY (day) AS FROM scans WHERE day <= '{day(3)}'")
    for table in "scans", "daily":
        begin(table)
    control = night("scans", 3)
    assert control[0] != 0 and "would pass over" in control[1], control
    ended, total = night("daily", 3), c.sql("FROM daily_total")[1]
verdict(ended[0] != 0, f"day 3 gave {ended} after day 1, and the total is {total} and not 6")
