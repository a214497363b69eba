"""A job is running, and its input has loads that a busy site had yet to publish. That site is drained to an heir and removed.

The manual says that such a job restarts "on the same input". But it is pinned again on the newest version of the table.
So it fails if any rows that it reads have been replaced meanwhile, at any site. With no unpublished load, it gives its answer.

The job must finish with the rows that it had pinned.
"""
import json
import re

from operating import write
from plain import plain
from trial import duck, eventually, verdict

SLOW = "k::VARCHAR"
for _ in range(60):
    SLOW = f"sha256({SLOW})"


def play(has_tail):
    with plain("a/1", "b/1", "c/1") as c:
        def state():
            return json.loads(c.must("status", "--json", job))["job"]["state"]

        corrected = write(c, "at_a.csv", range(-10, 0))
        c.must("load", "t", corrected, site="a")
        duck(f"COPY (SELECT range + 1000 AS k FROM range(600000)) TO '{c.root}/files/large.parquet'")
        c.must("load", "t", c.root / "files/large.parquet", site="c")
        for k in range(30):
            c.must("load", "t", write(c, f"{k}.csv", [k]), site="c")
        if not has_tail:
            c.must("tables", "t")  # which has the site publish them
        assert bool(re.search(r"c has [1-9]", c.run("doctor", "--skip-jobs")[1])) == has_tail

        job = json.loads(c.must("submit", "--json", "--name", "total", f"SELECT count(*) FROM t WHERE {SLOW} <> ''", site="a").splitlines()[0])["id"]
        eventually(lambda: state() == "running", "the job ran")
        c.must("load", "t", "--replace", write(c, "at_a.csv", range(-11, 0)), site="a")
        c.must("drain", "c", "--to", "b", site="a")
        c.must("remove", "c", site="a")
        assert state() == "running"
        c.stop("c/1")
        code, _, error = c.run("wait", job, site="a", limit=150)
        assert code is not None
        return c.sql("FROM total", site="a")[1] if code == 0 else error


assert (seen := play(False)) == ["600040"], seen
seen = play(True)
verdict(seen == ["600040"], seen)
