"""A job is never finished while a site's input is missing (promises 4 and 38b), and passing storage faults lose nothing (84).

A load fails at a site while the ledger is out of reach, so only the site's log has its debt. The node restarts, and just then that log's files give EIO.
No byte changes, and they read well a moment later. A query on that day should wait. The control restarts without the fault.
"""
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from signs import PATIENCE, restart_through_failed_read, rows_unless_waiting
from trial import verdict


def play(fault):
    with plain("b/1", "c/1", "a/1") as c:
        assert c.until(lambda: c.run("nodes")[1].count("voter") == 3)
        c.load("a", "other", [1])
        for site, k in ("a", 1), ("b", 10), ("c", 100):
            c.load(site, "t", [k], "day=2027-01-04")
        c.stop("b/1", "c/1")
        (path := c.root / "late" / "day=2027-01-04" / "more.csv").parent.mkdir(parents=True)
        path.write_text("k,note\n1000,x\n")  # a new column needs the ledger
        assert c.run("load", "t", path.parents[1], "--patience", "3s", site="a")[0] not in (0, None)
        c.stop("a/1")
        notices = [path for name in ("db", "*.wal") for path in (c.folder("a/1") / "data/site-log").rglob(name)]
        assert notices

        if fault:
            restart_through_failed_read(c, "a/1", notices)
        else:
            c.start("a/1")
        c.start("b/1")
        c.start("c/1")
        assert c.until(lambda: c.sql("SELECT sum(k) FROM other")[1] == ["1"], PATIENCE)
        rows = rows_unless_waiting(c, "SELECT sum(k) FROM t WHERE day = '2027-01-04'")
        return rows, c.run("seal", "t", "day=2027-01-04", site="a", limit=PATIENCE)[0]


with ThreadPoolExecutor() as both:
    (control, sealed), (rows, seal) = both.map(play, [False, True])
assert control is None and sealed, (control, sealed)
verdict(rows is None and seal, f"without the failed load's 1000, the query gives {rows}; `seal` exits with {seal}")
