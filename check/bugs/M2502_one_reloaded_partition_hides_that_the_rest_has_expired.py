"""A job that may reach expired rows fails or warns (docs/reloading.md, promise 17e).

A day expires and the policy is ended. Only one of its regions, one of its hours, or one site of an irregular table is loaded again.
The control is the same query before that load, which fails.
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


with plain("a/0", "b/0") as c:
    def answer(table: str, parts: list[tuple[str, str]], condition: str = "true") -> tuple[int | None, str, str]:
        for n, (site, under) in enumerate(parts):
            for ago in 1, 2, 9:
                put(c.root / table / site / f"day={day(ago)}" / under / "rows.csv", 100 * ago + n)
            c.must("load", table, c.root / table / site, site=site)
        if table == "irregular":
            c.must("declare", table, "--irregular")
        query = f"SELECT count(*) FROM {table} WHERE day = '{day(9)}' AND {condition}"
        c.must("retain", table, "--days", 5, "--drop-now")
        eventually(lambda: c.sql(query, limit=180)[0] == 1, "the day expired")
        c.must("retain", table, "--forever")
        control = c.answer_or_wait(query, lasting=1)
        assert control[0] == 1 and "expired" in control[2], control
        site, under = parts[0]
        c.must("load", table, c.root / table / site / f"day={day(9)}" / under, site=site)
        return c.answer_or_wait(query, lasting=1)

    seen = {
        "the other region, of 1 row": answer("regions", [("a", "region=eu"), ("a", "region=us")], "region = 'us'"),
        "a day of 2 hours": answer("hourly", [("a", "hour=01"), ("a", "hour=02")]),
        "a day of 2 sites": answer("irregular", [("a", ""), ("b", "")]),
    }
silent = {case: got for case, got in seen.items() if got[0] == 0 and "warning" not in got[2]}
verdict(not silent, silent or seen)
