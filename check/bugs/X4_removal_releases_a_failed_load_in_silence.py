"""A site is retired as docs/operators.md says, with `drain --to` and a plain `remove`. Its loader runs once during the drain, is refused,
and so holds tonight's job. Nobody repeats or forgoes that load.

Failed loads hold jobs "until repeated or forgone", and where rows may be missing a job warns. So the removal should be refused, or the job
should go on waiting, fail, be marked or warn. The control is the job before the removal, which waits.
"""
import datetime
import time

from plain import plain
from trial import verdict

DAY = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=1)

with plain("a/1", "b/1", "c/1", "d/1") as c:
    for site, k in zip("abd", (1, 2, 3)):
        c.load(site, "t", [k], f"day={DAY}")
    c.must("drain", "d", "--to", "b")
    late = c.root / "late" / f"day={DAY}" / "late.csv"
    late.parent.mkdir(parents=True)
    late.write_text("k\n1000\n")
    assert c.run("load", "t", late.parents[1], site="d")[0] == 3
    (c.root / "rollup.sql").write_text(f"SELECT sum(k) FROM t WHERE day = '{DAY}'")
    c.must("submit", c.root / "rollup.sql", "--name", "rollup")
    time.sleep(5)
    assert "is waiting" in (status := c.must("status", "rollup")) and "gave up a load" in status, "the control failed"

    removed = c.run("remove", "d")
    if removed[0] != 0:
        verdict(removed[0] == 3, f"the removal gave {removed}")
    waited = c.run("wait", "rollup", limit=20)
    got = c.run("get", "rollup", "-", limit=20)
    said = " ".join([*removed[1:], *waited[1:], got[2]])
    verdict(waited[0] != 0 or "warning" in said or "partial" in said, f"the job exited with {waited[0]} and gave {got[1].split()[1:]} for 1006; all that braid said is {said!r}")
