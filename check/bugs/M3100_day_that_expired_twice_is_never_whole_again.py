"""A day that is loaded again whole must not be warned of, even if it has expired twice (docs/reloading.md).

In the control it has expired once.
"""
import datetime

from plain import plain
from trial import eventually, verdict

TODAY = datetime.datetime.now(datetime.UTC).date()


def day(ago: int) -> str:
    return str(TODAY - datetime.timedelta(ago))


with plain("a/0") as c:
    for ago in 4, 3, 2, 1:
        (folder := c.root / "scans" / f"day={day(ago)}").mkdir(parents=True)
        (folder / "rows.csv").write_text(f"k\n{ago}\n")
    c.must("load", "scans", c.root / "scans")

    def expire_and_reload() -> tuple[int | None, list[str], str]:
        c.must("retain", "scans", "--days", 3, "--drop-now")
        eventually(lambda: c.sql(f"SELECT count(*) FROM scans WHERE day = '{day(4)}'", limit=180)[0] == 1, "the day expired")
        c.must("retain", "scans", "--forever")
        c.must("load", "scans", c.root / "scans")
        return c.sql("SELECT sum(k) FROM scans", limit=180)

    control, seen = expire_and_reload(), expire_and_reload()
    assert control[:2] == seen[:2] == (0, ["10"]) and "expired" not in control[2], (control, seen)
verdict("expired" not in seen[2], seen)
