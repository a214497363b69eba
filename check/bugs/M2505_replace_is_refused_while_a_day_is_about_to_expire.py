"""A load skips files that would expire at once, so it can be given the same growing folder (docs/reloading.md), also by a script that always passes --replace.

A new day moves the horizon past the oldest, which stays until the next sweep. A replacement is refused until then. The control is the same command after the sweep.
A sweep can come between the two commands, so there are three tries.
"""
import datetime
from pathlib import Path

from plain import plain
from trial import verdict

TODAY = datetime.datetime.now(datetime.UTC).date()


def day(ago: int) -> str:
    return str(TODAY - datetime.timedelta(ago))


def put(path: Path, rows: object) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(f"k\n{rows}\n")


with plain("a/0") as c:
    def outcome(table: str) -> tuple[int | None, str]:
        for ago in 5, 6, 7:
            put(c.root / table / f"day={day(ago)}/rows.csv", ago)
        c.must("load", table, c.root / table, site="a")
        c.must("retain", table, "--days", 3)
        put(c.root / table / f"day={day(4)}/rows.csv", 4)
        c.must("load", table, c.root / table, site="a")
        put(c.root / table / f"day={day(5)}/rows.csv", 55)
        code, _, error = c.run("load", table, c.root / table, "--replace", site="a", limit=180)
        assert code is not None
        c.must("retain", table, "--days", 3)  # This sweeps at once.
        c.must("load", table, c.root / table, "--replace", site="a")
        return code, error.split("\n")[0]

    seen = [outcome(f"scans{n}") for n in range(3)]
refused = [got for got in seen if got[0]]
verdict(not refused, refused[:1] or seen)
