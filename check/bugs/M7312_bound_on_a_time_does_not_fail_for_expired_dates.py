"""A job whose lower bound is among the expired dates fails, and changes nothing.

A day of a daily table is computed again after its rows have expired. The control names the day by its partition, and the trial by the watermark's column.
"""
import datetime

from plain import plain
from trial import eventually, verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    def overwrite(table, where):
        code = c.run("sql", f"INSERT OVERWRITE {table} PARTITION (day = $day) SELECT k FROM clicks WHERE {where}", "--param", f"day={day(1)}", limit=180)[0]
        assert code is not None
        return code, c.sql(f"SELECT count(*) FROM {table}")[1]

    c.must("policy", "--replaced", "2s")  # which makes retention look that often
    for n in range(1, 7):
        (folder := c.root / "clicks" / f"day={day(n)}").mkdir(parents=True)
        (folder / f"{n}.csv").write_text(f"k,ts\n{n},{day(n)} 12:00:00\n")
    c.must("load", "clicks", c.root / "clicks")
    c.must("declare", "clicks", "--watermark", "ts")
    c.must("load", "clicks", "--through", f"{today}T00:00")
    filters = {"control": "day = $day", "daily": "ts >= $day AND ts < $day::DATE + 1"}
    for table, where in filters.items():
        c.must("sql", f"CREATE TABLE {table} (k BIGINT, day DATE) PARTITIONED BY (day)")
        assert overwrite(table, where) == (0, ["1"])
    c.must("retain", "clicks", "--days", 3, "--drop-now")
    eventually(lambda: c.sql("SELECT count(*) FROM clicks")[1] == ["3"], "the old days had expired")
    assert (control := overwrite("control", filters["control"])) == (1, ["1"]), control
    code, left = overwrite("daily", filters["daily"])
verdict(left == ["1"], f"the overwrite of an expired day exited with {code}, and the daily table has {left} of its 1 row")
