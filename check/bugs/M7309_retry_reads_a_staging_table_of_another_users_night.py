"""A retry is refused once a later night has changed a table that it reads, whoever ran that night.

A folder stages a day in a SQL table, and inserts it. Night 1's INSERT fails, night 2 runs, and night 1 is retried. One user runs both in the control, and two do in the trial.
"""
import datetime

from plain import plain
from trial import verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    def play(name, second_user):
        def night(n, user):
            code = c.run("submit", folder, "--param", f"day={day(n)}", "--request-id", f"{name}-{n}", "--retry", site=user, limit=180)[0]
            assert code is not None
            return code

        c.must("sql", f"CREATE TABLE {name}_facts (k BIGINT)", site="a")
        c.must("sql", f"CREATE TABLE {name}_rates AS SELECT 'none' AS rate", site="a")
        (folder := c.root / name).mkdir()
        (folder / "stage.sql").write_text(f"CREATE OR REPLACE TABLE {name}_staged AS SELECT k FROM scans WHERE day = $day")
        (folder / "insert.sql").write_text(f"INSERT INTO {name}_facts SELECT k * rate::INT FROM {name}_staged, {name}_rates")
        assert night(1, "a") == 1
        c.must("sql", f"UPDATE {name}_rates SET rate = '1'", site="a")
        assert night(2, second_user) == 0
        return night(1, "a"), c.sql(f"SELECT k FROM {name}_facts ORDER BY k")[1]

    for n in 1, 2:
        c.load("a", "scans", [n], f"day={day(n)}")
    control = play("control", second_user="a")
    assert control[0] != 0 and control[1] == ["2"], control
    code, days = play("trial", second_user=None)  # the cluster's first administrator
verdict(days in (["2"], ["1", "2"]), f"the retry of night 1 exited with {code}, and the table has the days {days}")
