"""Only a filter on the date may exclude files that a load skipped as expired (docs/reloading.md, promise 17e).

Site b's load skips an old day, whose row the query's filter matches. In the control no other site has had that day, and the query warns.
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
    def answer(table: str, days_at_a: list[int]) -> tuple[int | None, list[str], str]:
        for ago in days_at_a:
            put(c.root / table / "a" / f"day={day(ago)}/rows.csv", ago)
        for ago in 1, 2, 9:
            put(c.root / table / "b" / f"day={day(ago)}/rows.csv", 1000 + ago)
        c.must("load", table, c.root / table / "a", site="a")
        c.must("retain", table, "--days", 5, "--drop-now")
        eventually(lambda: c.sql(f"SELECT count(*) FROM {table}", limit=180)[1] == ["2"], "the old day expired")
        assert "passed over" in c.must("load", table, c.root / table / "b", site="b")
        return c.sql(f"SELECT count(*) FROM {table} WHERE k > 1000", limit=180)

    control, seen = answer("control", [1, 2, 8]), answer("scans", [1, 2, 9])
    assert control[0] == 0 and "expired" in control[2] and seen[0] == 0, (control, seen)
verdict("expired" in seen[2], f"three rows were offered, one was skipped, and the query gave {seen}")
