"""A file is refused if it "is in a folder from which a loaded `part-…` file ... has gone" (docs/reloading.md).

A loader's folder moves to a new disk, and its nightly command gets --skip-loaded, as that page advises.
A day's four files are then compacted into one, with the very same rows. In the control the folder has not moved.
"""
import shutil
from pathlib import Path

from plain import plain
from trial import duck, verdict

ROWS = 200000


def write(folder: Path, run: str, files: int) -> None:
    """Each run shuffles the rows in its own way."""
    shutil.rmtree(day := folder / "day=2024-01-04", ignore_errors=True)
    day.mkdir(parents=True)
    for i in range(files):
        duck(f"COPY (SELECT range AS k, 3 * range AS v FROM range({i}, {ROWS}, {files}) ORDER BY md5(k || '{run}')) TO '{day}/part-0000{i}-{run}.snappy.parquet'")


with plain("a/1") as c:
    def count_after_compaction(table: str, disk: str) -> tuple[str, int | None, str]:
        write(first := c.root / "disk1" / table, "3f9a", 4)
        c.must("load", table, first)
        (c.root / disk).mkdir(exist_ok=True)
        folder = first.rename(c.root / disk / table)
        assert "nothing to load" in c.must("load", table, folder, "--skip-loaded")
        write(folder, "c71e", 1)
        code, out, error = c.run("load", table, folder, "--skip-loaded", limit=180)
        assert code in (0, 3), error
        return c.must("sql", "--allow-partial", "--format", "csv", f"SELECT count(*) FROM {table}").splitlines()[1], code, out + error

    control, seen = count_after_compaction("control", "disk1"), count_after_compaction("scans", "disk2")
    assert control[:2] == (str(ROWS), 3), control
verdict(seen[0] == str(ROWS), f"of {ROWS} rows, the table has {seen}")
