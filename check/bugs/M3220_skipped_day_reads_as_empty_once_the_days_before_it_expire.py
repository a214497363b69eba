"""A job waits for a kept date that every site has skipped (promises 4 and 6a, docs/waiting.md).

One night is missing, and a job on it waits. Retention then drops the days before it, and keeps the night itself. In the control one earlier day is kept too.
"""
import datetime

from plain import plain
from trial import eventually, verdict

TODAY = datetime.datetime.now(datetime.UTC).date()


def day(ago: int) -> str:
    return str(TODAY - datetime.timedelta(ago))


with plain("a/0") as c:
    def load(table: str, agos: list[int], under: str = "", site: str = "a") -> None:
        for ago in agos:
            (folder := c.root / site / table / f"day={day(ago)}" / under).mkdir(parents=True)
            (folder / "rows.csv").write_text(f"k,origin\n{ago},{site}{under}\n")
        c.must("load", table, c.root / site / table, site=site)

    def expire(table: str, days: int, newest_to_go: int) -> None:
        c.must("retain", table, "--days", days, "--drop-now")
        eventually(lambda: day(newest_to_go) not in c.must("loads", table, "--json"), "the old days expired")

    def answer(table: str, newest_to_go: int) -> tuple[int | None, str, str]:
        query = f"SELECT count(*) FROM {table} WHERE day BETWEEN '{day(5)}' AND '{day(2)}'"
        load(table, [9, 8, 7, 6, 4, 3, 2])
        assert "has not loaded" in c.answer_or_wait(query, lasting=1)[2]
        expire(table, newest_to_go - 2, newest_to_go)  # The days count back from the newest, so midnight changes nothing.
        return c.answer_or_wait(query, lasting=1)

    control, seen = answer("control", 7), answer("scans", 6)
    assert control[0] == 1 and "has not loaded" in control[2], control
verdict(seen[0] == 1 and "has not loaded" in seen[2], f"the job that lacks {day(5)} gave {seen}")
