"""All machines of site d are destroyed. The operator follows docs/operators.md: `remove NODE --force` for each, then new ones join under new
names, and the files are loaded again. The site itself is never removed. Tonight's job waits for d's day. Before the new machine has come,
one node of another site is restarted.

The job should go on waiting for d, and then have its rows. The control is the same without the restart.
"""
import datetime

from plain import plain
from trial import verdict

BEFORE, TONIGHT = (f"day={datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=ago)}" for ago in (2, 1))


def play(restart):
    with plain("a/1", "b/1", "c/1", "d/1") as c:
        def load(site, day, k):
            (folder := c.root / "logs" / site / day).mkdir(parents=True)
            (folder / "rows.csv").write_text(f"k\n{k}\n")
            c.must("load", "t", folder.parent, site=site)

        for site, k in zip("abd", (1, 2, 3)):
            load(site, BEFORE, k)
        c.stop("d/1")
        assert c.until(lambda: c.run("remove", "d/1", "--force")[0] == 0)
        assert c.until(lambda: "3 of 3 voters" in c.run("doctor")[1], 90)  # its vote has moved
        load("a", TONIGHT, 100)
        load("b", TONIGHT, 200)
        (c.root / "rollup.sql").write_text(f"SELECT sum(k) FROM t WHERE day = '{TONIGHT[4:]}'")
        assert "site d has not loaded" in c.must("submit", c.root / "rollup.sql", "--name", "rollup", site="a")
        if restart:
            c.running["a/1"].terminate()
            c.running["a/1"].wait()
            c.start("a/1")
        # Once a later job has run at a, its lead has looked at this one too.
        assert c.until(lambda: c.sql("CREATE OR REPLACE TABLE later AS SELECT 1 AS k", site="a")[0] == 0, 120)
        sites = c.run("doctor", site="a")[1]
        c.add("d/2")
        load("d", TONIGHT, 4000)  # which also heals the day before
        c.must("forgo", "t", site="d")  # its log went with its machines
        waited = c.run("wait", "rollup", limit=120)
        got = c.run("get", "rollup", "-")
        return waited[0], got[1].split()[1:], waited[2] + got[2], sites


assert (control := play(restart=False))[:2] == (0, ["4300"]), ("the control failed", control)
code, rows, said, sites = play(restart=True)
verdict(rows == ["4300"] and "site d is dark" in sites, f"the job exited with {code}, gave {rows} for 4300 and said {said!r}; before d/2 joined, the doctor said {sites!r}")
