"""A job that names an expired date fails (docs/reloading.md, promise 17e), and a failed load holds its jobs (promise 38b).

One day's load fails, so a query on it waits. Retention then passes that day. In the control the load succeeded, and the query fails as it should.
"""
import datetime
from pathlib import Path

from plain import plain
from trial import eventually, verdict

TODAY = datetime.datetime.now(datetime.UTC).date()


def day(ago: int) -> str:
    return str(TODAY - datetime.timedelta(ago))


def put(path: Path, rows: object) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"k\n{rows}\n")


with plain("a/0") as c:
    def answer(table: str, sound: bool) -> tuple[int | None, str, str]:
        query = f"SELECT count(*) FROM {table} WHERE day = '{day(9)}'"
        for ago in 1, 2, 7, 8:
            put(c.root / table / f"day={day(ago)}/rows.csv", ago)
        c.must("load", table, c.root / table, site="a")
        put(c.root / table / f"day={day(9)}/rows.csv", "90\n91" if sound else "90\n91,92")
        assert c.run("load", table, c.root / table, site="a")[0] == (0 if sound else 1)
        assert sound or "gave up a load" in c.answer_or_wait(query, lasting=1)[2]
        c.must("retain", table, "--days", 5, "--drop-now")
        eventually(lambda: c.sql(f"SELECT count(*) FROM {table} WHERE day = '{day(7)}'", limit=180)[0] == 1, "the old days expired")
        return c.answer_or_wait(query, lasting=1)

    control, seen = answer("control", True), answer("scans", False)
    assert control[0] == 1 and "expired" in control[2], control
verdict(seen[0] == 1, f"the query on the day whose load failed gave {seen}")
