"""When a late site's data arrives, a job starts once that site has sealed the date or has loaded nothing for 5 s (docs/waiting.md).

Site b has nothing of a day, and its first file has failed to load. In the control it has not tried yet.
The time runs from before the load until after the job, so a slow machine can only lengthen it. The best of three tries counts.
"""
import datetime
import json
import re
import time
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
    def seconds_to_finish(table: str, fails_first: bool) -> float:
        for site, ago, k in ("a", 2, 1), ("b", 2, 2), ("a", 1, 3):
            put(c.root / table / site / f"day={day(ago)}/rows.csv", k)
            c.must("load", table, c.root / table / site, site=site)
        first = c.root / table / "b" / f"day={day(1)}/first.csv"
        if fails_first:
            put(first, "7\n8,9")
            assert c.run("load", table, first, site="b")[0] == 1
        job = json.loads(c.must("submit", "--json", f"SELECT count(*) FROM {table} WHERE day = '{day(1)}'").splitlines()[0])["id"]
        eventually(lambda: re.search("site b (has not loaded|gave up)", c.must("status", job)), "the job waited for b")
        put(first, "7\n8")
        began = time.monotonic()
        c.must("load", table, first, site="b")
        c.must("wait", job)
        return time.monotonic() - began

    control = seconds_to_finish("control", False)
    assert control >= 5, control
    seen = min(seconds_to_finish(f"scans{n}", True) for n in range(3))
verdict(seen >= 5, f"the job had finished {seen:.1f} s after the late site began its first load, and the control after {control:.1f} s")
