"""A MERGE fails if the previous night's did, whatever else that night has done to the table.

Night 1's MERGE fails. In the trial a second folder of night 1 then deletes some rows of the table. Night 2 must not finish without night 1.
"""
import datetime

from plain import plain
from trial import verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    def submit(folder, days, id):
        code, out, error = c.run("submit", folder, "--param", f"day={days}", "--request-id", id, "--retry", limit=180)
        assert code is not None
        return code, out + error

    for n in 1, 2:
        c.load("a", "scans", [n], f"day={day(n)}")

    def play(name, tidies):
        c.must("sql", f"CREATE TABLE {name}_state AS SELECT 0::BIGINT AS k, DATE '{day(0)}' AS since")
        c.must("sql", f"CREATE TABLE {name}_rates AS SELECT 'none' AS rate")
        (night := c.root / name).mkdir()
        (night / "merge.sql").write_text(f"MERGE INTO {name}_state t USING (SELECT k * rate::INT AS k FROM scans, {name}_rates WHERE day = $day) s ON true WHEN MATCHED THEN UPDATE SET k = t.k + s.k")
        assert submit(night, day(1), f"{name}-1")[0] == 1
        if tidies:
            (tidy := c.root / "tidy").mkdir()
            (tidy / "old.sql").write_text(f"DELETE FROM {name}_state WHERE since < $day::DATE - 90")
            submit(tidy, day(1), "tidy-1")
        c.must("sql", f"UPDATE {name}_rates SET rate = '1'")
        return submit(night, day(2), f"{name}-2"), c.sql(f"SELECT k FROM {name}_state")[1]

    control, _ = play("control", tidies=False)
    assert control[0] == 1 and "earlier night" in control[1], control
    second, state = play("trial", tidies=True)
verdict(second[0] != 0, f"night 2 exited with {second[0]} after night 1 had failed, and the table has {state} and not 3")
