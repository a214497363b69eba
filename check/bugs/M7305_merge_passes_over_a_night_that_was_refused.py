"""A MERGE fails if the previous night's did, and an old night is not applied on top of a later one.

A folder has a query and a MERGE of its rows, which keeps the last day's value. The second night's query is refused for a missing table in the trial, and fails
as it runs in the control. The third night follows, and then both are repeated in order with --retry. The table must end with the third day's value.
"""
import datetime

from plain import plain
from trial import verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    def play(name, mishap):
        def night(n):
            code = c.run("submit", folder, "--param", f"day={day(n)}", "--request-id", f"{name}-{n}", "--retry", limit=180)[0]
            assert code is not None
            return code

        def mend():
            c.must("sql", f"CREATE TABLE IF NOT EXISTS {name}_rates AS SELECT '1' AS rate")
            c.must("sql", f"UPDATE {name}_rates SET rate = '1'")

        mend()
        c.must("sql", f"CREATE TABLE {name}_state AS SELECT 0::BIGINT AS k")
        (folder := c.root / name).mkdir()
        (folder / f"{name}_stage.sql").write_text(f"SELECT k * rate::INT AS k FROM scans, {name}_rates WHERE day = $day")
        (folder / "merge.sql").write_text(f"MERGE INTO {name}_state t USING {name}_stage s ON true WHEN MATCHED THEN UPDATE SET k = s.k")
        assert night(1) == 0
        c.must("sql", mishap.format(f"{name}_rates"))
        assert night(2) != 0
        mend()
        third = night(3)
        repeats = night(2), night(3)
        return third, repeats, c.sql(f"FROM {name}_state")[1]

    for n in 1, 2, 3:
        c.load("a", "scans", [n], f"day={day(n)}")
    control = play("control", "UPDATE {} SET rate = 'none'")
    assert control[0] != 0 and control[2] != ["2"], control
    third, repeats, state = play("trial", "DROP TABLE {}")
verdict(third != 0 and (state == ["3"] or repeats != (0, 0)), f"after a refused second night the third exited with {third}, their repeats with {repeats}, and the table has the value of day {state}")
