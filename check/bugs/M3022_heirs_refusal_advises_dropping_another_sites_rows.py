"""A refusal's remedy must not take out rows that nobody has corrected.

Sites b and d each load their own rows from the same path, and d is retired to b. Site b drops its own day, writes it again and loads it.
It does what a refusal says of a folder that was written again. In the control the two sites have different paths.
"""
import re

from plain import plain
from trial import duck, verdict

DAY, WHOLE = "day=2024-01-04", ["b,1000", "d,1000"]

with plain("a/1", "b/1", "c/1", "d/1") as c:

    def write(table, depot, run):
        (day := c.root / table / (depot if table == "control" else "out") / DAY).mkdir(parents=True, exist_ok=True)
        for old in day.iterdir():
            old.unlink()
        duck(f"COPY (SELECT '{depot}' AS depot, range AS k, {run} AS run FROM range(1000)) TO '{day}/part-00000-{depot}{run}.snappy.parquet'")
        return day.parent

    def correct(table):
        c.must("drop", "--table", table, "--site", "b", "--partition", DAY)
        load = "load", table, write(table, "b", 2)
        code, _, refusal = c.run(*load, site="b", limit=180)
        assert code in (0, 3), refusal
        if drop := re.search("If the folder was written again, and has all the rows of its partition: `braid (drop .*?)`", refusal):
            c.must(*drop[1].split())
            c.must(*load, site="b")
        elif code:
            c.must(*load, "--append", site="b")
        return c.must("sql", "--format", "csv", f"SELECT depot, count(*) FROM {table} GROUP BY 1 ORDER BY 1").splitlines()[1:], refusal

    for table in "control", "scans":
        for site in "bd":
            c.must("load", table, write(table, site, 1), site=site)
    c.must("drain", "d", "--to", "b", limit=180)
    c.must("remove", "d")
    assert correct("control")[0] == WHOLE, "the control failed"
    seen = correct("scans")
    verdict(seen[0] == WHOLE, f"each depot's rows after b corrected its own day, and the refusal: {seen}")
