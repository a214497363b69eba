"""A weekday that is missing in other weeks too is not awaited (docs/waiting.md).

A table has six weeks of working days, and a job reads the last seven dates. It runs. Retention then keeps nine days. The control keeps 28.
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

    def answer(table: str, days: int) -> tuple[int | None, str, str]:
        wednesday = 2 + (TODAY.weekday() - 4) % 7  # the newest date, from which the days count back
        agos = [ago for ago in range(wednesday, wednesday + 42) if (TODAY - datetime.timedelta(ago)).weekday() < 5]
        query = f"SELECT count(*) FROM {table} WHERE day BETWEEN '{day(wednesday + 6)}' AND '{day(wednesday)}'"
        load(table, agos)
        assert c.answer_or_wait(query)[1].split()[-1] == "5"
        expire(table, days, wednesday + days)
        return c.answer_or_wait(query, lasting=3)

    control, seen = answer("control", 28), answer("scans", 9)
    assert control[0] == 0, control
verdict(seen[0] == 0, f"the job on a sound week gave {seen}")
