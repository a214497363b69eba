"""A failed load holds jobs until its files are loaded or forgone (docs/waiting.md, promise 38b).

A day's second file fails to load. It is mended, and the day is loaded with --replace, which is then reverted. The table is then as it was after the failure.
The control is the query at that earlier time, which waits.
"""
import datetime
import json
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
    folder, query = c.root / "scans" / f"day={day(1)}", f"SELECT count(*) FROM scans WHERE day = '{day(1)}'"
    put(folder / "morning.csv", 1)
    c.must("load", "scans", folder, site="a")
    put(folder / "evening.csv", "7\n8,9")
    assert c.run("load", "scans", folder, site="a")[0] == 1
    control = c.answer_or_wait(query, lasting=1)
    assert "gave up a load" in control[2], control
    put(folder / "evening.csv", "7\n8")
    replacement = json.loads(c.must("load", "scans", folder, "--replace", "--json", site="a").splitlines()[0])["load"]
    assert c.sql(query, limit=180)[1] == ["3"]
    c.must("revert", "scans", replacement, site="a")
    seen = c.answer_or_wait(query, lasting=1)
    sealed = c.run("seal", "scans", folder.name, site="a")[0]
verdict(seen[0] == 1 or "warning" in seen[2], f"of 3 rows the query gave {seen}, and a plain seal exited with {sealed}")
