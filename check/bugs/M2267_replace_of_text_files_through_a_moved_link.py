"""A partition that came from two folders needs two to replace it (docs/reloading.md, promise 17a).

This is M2403 with CSV files that have a time in their names, and whose rows have all changed. The control names the folders themselves.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    rows = {}
    for table in "control", "linked":
        for run, (batch, flags) in enumerate([("batch1", []), ("batch2", []), ("batch2", ["--replace"])]):
            (day := c.root / table / batch / "day=2027-01-04").mkdir(parents=True, exist_ok=True)
            (day / f"scans-0{run - 1}00.csv").unlink(missing_ok=True)
            (day / f"scans-0{run}00.csv").write_text(f"k\n{run}\n")
            (latest := c.root / table / "latest").unlink(missing_ok=True)
            latest.symlink_to(day.parent)
            code, _, error = c.run("load", table, latest / day.name if table == "linked" else day, *flags, limit=180)
            assert code == 0 or (flags and code == 3), error
        rows[table] = c.must("sql", "--allow-partial", "--format", "csv", f"SELECT k FROM {table} ORDER BY k").split()[1:]
    assert rows["control"] == ["0", "1"], rows
    verdict("0" in rows["linked"], rows)
