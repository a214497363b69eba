"""A file's rows have the values of the `column=value` folders that it lies in (docs/files.md), so a job equals a run over the files (promise 1).

Where the loader keeps its temporary files must not matter. Here a night's script keeps them in that night's own working folder, which
is named as a partition is, and loads two days. A refusal that leaves the table without the rows would do too.
"""
import os

from plain import plain
from trial import verdict

RIGHT = ["2027-01-04,1", "2027-01-05,10"]

with plain("a/1") as c:
    for day, k in ("2027-01-04", 1), ("2027-01-05", 10):
        (folder := c.root / "export" / f"day={day}").mkdir(parents=True)
        (folder / "rows.csv").write_text(f"k\n{k}\n")

    def load(table, scratch):
        (c.root / scratch).mkdir(parents=True)
        usual, os.environ["TMPDIR"] = os.environ.get("TMPDIR", "/tmp"), str(c.root / scratch)
        loaded = c.run("load", table, c.root / "export")
        os.environ["TMPDIR"] = usual
        return loaded, c.sql(f"SELECT day, sum(k) FROM {table} GROUP BY day ORDER BY day", limit=180)[1]

    assert load("control", "work/2027-01-05/tmp")[1] == RIGHT
    (code, out, error), rows = load("t", "work/day=2027-01-05/tmp")
    if code != 0:
        verdict(rows == [], error)
    fourth = c.sql("SELECT count(*) FROM t WHERE day = '2027-01-04'", limit=180)
    verdict(rows == RIGHT, f"the load exits with 0, the days' sums are {rows}, and a count of the 4th gives {fourth}")
