"""A running total refuses a night that skips a date, also if that date's rows come late.

Day 2 is never run. It is loaded before day 3's run in the control, and after it in the trial. Night 3 or night 4 must fail.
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

    def play(table, early, late):
        c.load("a", table, [1], f"day={day(1)}")
        begin(table)
        codes = []
        for n, loads in (3, early), (4, late):
            for loaded in loads:
                c.load("a", table, [loaded], f"day={day(loaded)}")
            codes.append(night(table, n)[0])
        return codes

    assert play("control", [2, 3], [4])[0] != 0
    codes, total = play("scans", [3], [2, 4]), c.sql("FROM scans_total")[1]
verdict(any(codes), f"the nights 3 and 4 exited with {codes}, and the total is {total} and not 10")
