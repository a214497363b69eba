"""A job waits for a kept date that every site has skipped, even if it is now the oldest (promises 4 and 6a, docs/reloading.md).

An outage takes one night from site b, and the next from both sites. Retention then drops all days before that second night. In the control b has the first night.
"""
import datetime

from plain import plain
from trial import eventually, verdict

TODAY = datetime.datetime.now(datetime.UTC).date()


def day(ago: int) -> str:
    return str(TODAY - datetime.timedelta(ago))


with plain("a/0", "b/0") as c:
    def load(table: str, site: str, missing: list[int]) -> None:
        for ago in set(range(2, 36)) - set(missing):
            (folder := c.root / site / table / f"day={day(ago)}").mkdir(parents=True)
            (folder / "rows.csv").write_text(f"k,origin\n{ago},{site}\n")
        c.must("load", table, c.root / site / table, site=site)

    def answer(table: str, missing_at_b: list[int]) -> tuple[int | None, str, str]:
        query = f"SELECT count(*) FROM {table} WHERE day BETWEEN '{day(7)}' AND '{day(2)}'"
        load(table, "a", [7])
        load(table, "b", missing_at_b)
        assert "has not loaded" in c.answer_or_wait(query, lasting=1)[2]
        c.must("retain", table, "--days", 5, "--drop-now")  # The days count back from the newest, so midnight changes nothing.
        eventually(lambda: day(8) not in c.must("loads", table, "--json"), "the old days expired")
        return c.answer_or_wait(query, lasting=1)

    control, seen = answer("control", [7]), answer("scans", [8, 7])
    assert control[0] == 1 and "has not loaded" in control[2], control
verdict(seen[0] == 1 and "has not loaded" in seen[2], f"the job that lacks {day(7)} gave {seen}")
