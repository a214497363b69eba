"""Old files without a new version go only with --drop-unmatched (docs/reloading.md, promise 17a).

Each replacement has new names, as a Spark rerun has, but only a part of the old rows. The others must stay.
In the control, the folder really is written again, with fewer files.
"""
from plain import plain
from trial import duck, verdict

with plain("a/1") as c:
    def write(table, files, clear=False):
        (folder := c.root / table / "day=2027-01-04").mkdir(parents=True, exist_ok=True)
        for old in list(folder.iterdir()) if clear else []:
            old.unlink()
        for name, (start, end) in files.items():
            duck(f"COPY (SELECT range AS k FROM range({start}, {end})) TO '{folder / name}'")
        return folder

    def replace(table, files):
        code, _, error = c.run("load", table, "--replace", write(table, files, clear=True), limit=180)
        assert code in (0, 3), error
        return code, int(c.must("sql", "--allow-partial", "--format", "csv", f"SELECT count(*) FROM {table}").split()[1])

    for table in "control", "renamed":
        for hour in range(3):
            c.must("load", table, write(table, {f"h{hour}.parquet": (hour * 100, hour * 100 + 100)}))
    assert replace("control", {"a.parquet": (1000, 1150), "b.parquet": (1150, 1301)}) == (0, 301)
    c.must("load", "emptied", write("emptied", {"a-0100.csv": (0, 100), "b-0100.csv": (100, 200), "c-0100.csv": (200, 300)}))
    c.must("load", "spool", write("spool", {"part-a.parquet": (0, 200)}))
    c.must("load", "spool", write("spool", {"part-b.parquet": (200, 300)}, clear=True), "--append")
    seen = {
        "one hour under a new name": replace("renamed", {"h1-fixed.parquet": (100, 201)}),
        "two files without rows": replace("emptied", {"a-0200.csv": (1000, 1101), "b-0200.csv": (0, 0), "c-0200.csv": (0, 0)}),
        "a spool's last run": replace("spool", {"part-c.parquet": (1000, 1050), "part-d.parquet": (1050, 1100)}),
    }
    verdict(set(seen.values()) == {(3, 300)}, seen)
