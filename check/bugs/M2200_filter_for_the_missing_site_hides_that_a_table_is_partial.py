"""A day is written with --allow-partial while site b is late. A query for b's rows of that very day finds none, and is not marked."""
from plain import plain
from trial import verdict

with plain("a/0", "b/0") as c:
    c.load("a", "scans", [1, 2], "day=2026-01-01")
    c.load("b", "scans", [101, 102], "day=2026-01-01")
    c.load("a", "scans", [3, 4], "day=2026-01-02")
    c.must("sql", "CREATE TABLE daily PARTITIONED BY (day) AS SELECT k, day FROM scans WHERE day = '2026-01-01'")
    c.must("sql", "--allow-partial", "INSERT OVERWRITE daily PARTITION (day = '2026-01-02') SELECT k FROM scans WHERE day = '2026-01-02'")

    def ask(condition):
        """The answers of a direct read and of a job."""
        return [c.sql(f"SELECT {what} FROM daily WHERE day = '2026-01-02' AND {condition}") for what in ("k", "count(*)")]

    control = ask("k > 0")
    assert all(code == 0 and "is partial" in error for code, _, error in control), control
    seen = ask("k > 100")
    verdict(all("is partial" in error for _, _, error in seen), seen)
