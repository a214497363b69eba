"""An heir "recognises the inherited files, so it skips repeats ... and refuses changed versions" (docs/reloading.md).

Site d loads a growing folder. It is retired, and the same nightly command then runs at its heir. Spark reruns a day.
The control is the same rerun before the drain, which is refused.
"""
from plain import plain
from trial import duck, verdict

with plain("a/1", "b/1", "c/1", "d/1") as c:

    def write(table, run, files):
        """The day's 30,000 rows, in so many files. Each row names the run that wrote it."""
        (day := c.root / table / "day=2024-01-04").mkdir(parents=True, exist_ok=True)
        for old in day.iterdir():
            old.unlink()
        for i in range(files):
            rows = f"SELECT range AS k, '{run}' AS run FROM range({i}, 30000, {files})"
            duck(f"COPY ({rows}) TO '{day}/part-0000{i}-{run}.snappy.parquet'")

    def load(table, site):
        code, out, error = c.run("load", table, c.root / table, site=site, limit=100)
        assert code in (0, 3), error
        query = f"SELECT count(*), count(DISTINCT k) FROM {table}"
        return code, c.must("sql", "--allow-partial", "--format", "csv", query).splitlines()[1], out + error

    for table in "control", "scans":
        write(table, "3f9a", 4)
        assert load(table, "d")[:2] == (0, "30000,30000")
    write("control", "c71e", 4)
    assert load("control", "d")[:2] == (3, "30000,30000"), "the control failed"

    c.must("forgo", "control", site="d")
    c.must("drain", "d", "--to", "b", limit=180)
    c.must("remove", "d")
    assert load("scans", "b")[:2] == (0, "30000,30000"), "the heir does not know the folder"
    write("scans", "c71e", 4)
    seen = load("scans", "b")
    verdict(seen[1] == "30000,30000", f"the heir's load of the rewritten day, and the rows and keys then: {seen}")
