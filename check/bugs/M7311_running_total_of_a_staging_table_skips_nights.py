"""A running total refuses a night that skips a date, also if a statement of its folder filters on the date.

The folder runs for day 1, and next for day 3. The day's rows are staged by a query in the control, and by CREATE OR REPLACE TABLE in the trial.
"""
import datetime

from plain import plain
from trial import verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    def play(name, create):
        (folder := c.root / name).mkdir()
        (folder / f"{name}_staged.sql").write_text(create + "SELECT k FROM scans WHERE day = $day")
        (folder / f"{name}_total.sql").write_text(f"SELECT sum(k) AS k FROM (FROM {name}_total UNION ALL FROM {name}_staged)")
        c.must("submit", "--wait", "--name", f"{name}_total", "SELECT 0 AS k")
        c.must("submit", folder, "--param", f"day={day(1)}", "--request-id", f"{name}-1")
        code, out, error = c.run("submit", folder, "--param", f"day={day(3)}", "--request-id", f"{name}-3", limit=180)
        assert code is not None
        return code, out + error

    for n in 1, 2, 3:
        c.load("a", "scans", [n], f"day={day(n)}")
    control = play("control", "")
    assert control[0] != 0 and "would pass over" in control[1], control
    ended, total = play("trial", "CREATE OR REPLACE TABLE trial_staged AS "), c.sql("FROM trial_total")[1]
verdict(ended[0] != 0, f"day 3 exited with {ended[0]} after day 1, and the total is {total} and not 6")
