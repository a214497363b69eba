"""A loader can keep giving the same growing folder to a table with retention (docs/reloading.md, promise 17).

Site b has had no new files for some days, and repeats its nightly load. Then all its days expire. In the control one is kept.
"""
import datetime

from plain import plain
from trial import eventually, verdict

TODAY = datetime.datetime.now(datetime.UTC).date()


def day(ago: int) -> str:
    return str(TODAY - datetime.timedelta(ago))


with plain("a/0", "b/0") as c:
    def load(table: str, agos: list[int], under: str = "", site: str = "a") -> None:
        for ago in agos:
            (folder := c.root / site / table / f"day={day(ago)}" / under).mkdir(parents=True)
            (folder / "rows.csv").write_text(f"k,origin\n{ago},{site}{under}\n")
        c.must("load", table, c.root / site / table, site=site)

    def expire(table: str, days: int, newest_to_go: int) -> None:
        c.must("retain", table, "--days", days, "--drop-now")
        eventually(lambda: day(newest_to_go) not in c.must("loads", table, "--json"), "the old days expired")

    def repeat(table: str, newest: int) -> tuple[int | None, str, str]:
        load(table, list(range(2, 10)))
        load(table, list(range(newest, 10)), site="b")
        c.must("load", table, c.root / "b" / table, site="b")
        expire(table, 3, 5)
        return c.run("load", table, c.root / "b" / table, site="b", limit=180)

    control, seen = repeat("control", 4), repeat("scans", 5)
    assert control[0] == 0 and seen[0] is not None, (control, seen)
verdict(seen[0] == 0, f"the repeat gave {seen}")
