"""A site is retired as docs/maintenance.md says, with `drain --to` and `remove`. Its loader runs once during the drain, is refused,
and so holds tonight's job.

Failed loads hold jobs "until repeated or forgone", and where rows may be missing a job warns. So a plain removal should be refused, and its
remedy should give the job all its rows. After a removal by force the job should warn. The control is the job before the removal, which waits.
"""
import datetime
import re

from plain import plain
from trial import verdict

DAY = datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days=1)
QUERY = f"SELECT sum(k) FROM t WHERE day = '{DAY}'"


def play(*force):
    with plain("a/1", "b/1", "c/1", "d/1") as c:
        for site, k in zip("abd", (1, 2, 3)):
            c.load(site, "t", [k], f"day={DAY}")
        c.must("drain", "d", "--to", "b", limit=180)
        late = c.root / "late" / f"day={DAY}" / "late.csv"
        late.parent.mkdir(parents=True)
        late.write_text("k\n1000\n")
        assert c.run("load", "t", late.parents[1], site="d")[0] == 3
        c.must("submit", QUERY, "--name", "rollup")
        assert c.until(lambda: "gave up a load" in c.must("status", "rollup")), "the control failed"

        code, _, refusal = c.run("remove", "d", *force, limit=120)
        assert code in (0, 3), refusal
        if code == 3:
            c.must("load", "t", late.parents[1], site="b")
            c.must(*re.search("`braid (forgo .*?)`", refusal)[1].split(), site="d")
            c.must("remove", "d")
        code, _, said = c.run("wait", "rollup", limit=120)
        assert code == 0, said
        if remedy := re.search("was removed.*?`braid (forgo .*?)`", said):
            c.must(*remedy[1].split(), site="b")
            code, rows, again = c.sql(QUERY, limit=120)
            assert rows == ["6"] and "was removed" not in again, ("the warning's remedy did not end it", code, rows, again)
        return c.must("get", "rollup", "-").split()[1:], said


rows, said = play()
_, forced = play("--force")
verdict(rows == ["1006"] and "site d was removed" in forced, f"the job gave {rows} for 1006 and said {said!r}; after --force it said {forced!r}")
