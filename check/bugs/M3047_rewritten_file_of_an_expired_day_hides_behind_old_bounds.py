"""Only a filter on the date may exclude a skipped file that was never read (promise 17e, docs/reloading.md).

An expired day's file is corrected in place. In the control the correction has another name.
"""
import datetime

from plain import plain
from trial import eventually, verdict

TODAY = datetime.datetime.now(datetime.UTC).date()


def day(ago: int) -> str:
    return str(TODAY - datetime.timedelta(ago))


with plain("a/0") as c:
    def answer(table: str, name: str) -> tuple[int | None, list[str], str]:
        for ago in 9, 2, 1:
            (folder := c.root / table / f"day={day(ago)}").mkdir(parents=True)
            (folder / "rows.csv").write_text(f"k\n{ago}\n")
        c.must("load", table, c.root / table)
        c.must("retain", table, "--days", 5, "--drop-now")
        eventually(lambda: c.sql(f"SELECT count(*) FROM {table} WHERE day = '{day(9)}'", limit=180)[0] == 1, "the day expired")
        (c.root / table / f"day={day(9)}" / name).write_text("k\n5000\n")
        assert "passed over" in c.must("load", table, c.root / table)
        return c.sql(f"SELECT count(*) FROM {table} WHERE k > 1000", limit=180)

    control, seen = answer("control", "more.csv"), answer("scans", "rows.csv")
    assert control[0] == 0 and "expired" in control[2] and seen[0] == 0, (control, seen)
verdict("expired" in seen[2], seen)
