"""The nodes have been upgraded, and one loader's machine has not.

That loader must be refused by name, and its load must hold the jobs that may read its day, until it is repeated with the nodes' release.
The control is a load with that release.
"""
import datetime

import plain
import trial
from trial import verdict

DAY = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=1)

with plain.plain("a/1", "b/1", "c/1") as c:
    day = c.root / "files" / f"day={DAY}"
    day.mkdir(parents=True)
    (day / "early.csv").write_text("k\n1\n2\n")
    c.must("load", "t", day.parent, site="a")
    (day / "late.csv").write_text("k\n100\n200\n")
    plain.BRAID = plain.old_release(c)
    code, _, said = c.run("load", "t", day.parent, site="a", limit=120)
    plain.BRAID = trial.BRAID
    assert code is not None, said
    if code == 0 or "version mismatch" not in said:
        verdict(False, f"the old loader exited with {code} and said {said!r}")
    c.must("submit", f"SELECT sum(k) FROM t WHERE day = '{DAY}'", "--name", "rollup")
    assert c.until(lambda: "gave up a load" in (status := c.must("status", "rollup")) or "finished" in status)
    c.must("load", "t", day.parent, site="a")
    c.must("forgo", "t", site="a")
    c.must("wait", "rollup")
    rows = c.must("get", "rollup", "-").split()[1:]
    verdict(rows == ["303"], f"the old loader exited with {code} and said {said!r}; the job gave {rows} for 303")
