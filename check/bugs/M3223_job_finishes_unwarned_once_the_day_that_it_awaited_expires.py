"""A job that names an expired date fails, and none finishes while a site's data is missing (promises 4 and 17e, docs/reloading.md).

Site b never delivers a day, and a job on it waits. Retention then passes that day. In the control b has delivered it, and the job fails as it should.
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

    def answer(table: str, delivered: bool) -> tuple[int | None, str, str]:
        query = f"SELECT count(*) FROM {table} WHERE day = '{day(7)}' AND k > 1000"
        load(table, list(range(2, 10)))
        if delivered:
            (folder := c.root / "b" / table / f"day={day(7)}").mkdir(parents=True)
            (folder / "rows.csv").write_text("k,origin\n5000,b\n")
        load(table, [9, 8, 6, 5, 4, 3, 2], site="b")
        assert delivered or "site b has not loaded" in c.answer_or_wait(query, lasting=1)[2]
        expire(table, 3, 5)
        return c.answer_or_wait(query, lasting=1)

    control, seen = answer("control", True), answer("scans", False)
    assert control[0] == 1 and "expired" in control[2], control
verdict(seen[0] == 1, f"the job on the day that site b never delivered gave {seen}")
