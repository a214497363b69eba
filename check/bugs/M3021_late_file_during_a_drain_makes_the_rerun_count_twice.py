"""An heir "recognises the inherited files, so it skips repeats ... and refuses changed versions" (docs/reloading.md).

Site d is draining, and refuses its folder's late file, so that is loaded at b as the refusals advise. Once d is retired to b, Spark writes the day
again, and the loader does what each refusal says of a folder that was written again. In the control the late file comes after the move.
"""
import re

from plain import plain
from trial import duck, eventually, verdict

with plain("a/1", "b/1", "c/1", "d/1") as c:

    def write(table, run, keys):
        (day := c.root / table / "day=2024-01-04").mkdir(parents=True, exist_ok=True)
        duck(f"COPY (SELECT range AS k, '{run}' AS run FROM range{keys}) TO '{day}/part-00000-{run}.snappy.parquet'")

    def rerun(table):
        for old in (c.root / table).glob("*/*"):
            old.unlink()
        write(table, "c71e", (0, 1100))
        flags, advised = [], []
        while (loaded := c.run("load", table, c.root / table, *flags, site="b", limit=180))[0]:
            advised.append(advice := re.search("If the folder was written again.*", loaded[2])[0])
            assert len(advised) < 4, advised
            if drop := re.search("`braid (drop .*?)`", advice):
                c.must(*drop[1].split())
            else:
                flags = ["--replace"]
        assert loaded[0] == 0, loaded
        return c.must("sql", "--format", "csv", f"SELECT count(*), count(DISTINCT k) FROM {table}").splitlines()[1], advised

    for table in "control", "scans":
        write(table, "3f9a", (0, 1000))
        c.must("load", table, c.root / table, site="d")
        write(table, "late", (1000, 1100))
    eventually(lambda: "holds rows of" in c.run("drain", "d", limit=3)[2], "the drain had begun")
    assert "load at another" in c.run("load", "scans", c.root / "scans", site="d", limit=180)[2]
    c.must("load", "scans", c.root / "scans", "--skip-loaded", site="b")
    c.must("forgo", "scans", site="d")
    c.must("drain", "d", "--to", "b", limit=180)
    c.must("remove", "d")
    c.must("load", "control", c.root / "control", "--skip-loaded", site="b")

    assert rerun("control")[0] == "1100,1100", "the control failed"
    seen = rerun("scans")
    verdict(seen[0] == "1100,1100", f"the rows and keys of a day of 1,100, and the advice that was followed: {seen}")
