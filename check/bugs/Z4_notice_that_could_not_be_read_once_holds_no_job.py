"""A job is never finished while a site's input is missing (promises 4 and 38b), and passing storage faults lose nothing (84).

A load fails at a site while the ledger is out of reach, so its notice is kept in the node's outbox. The node restarts, and just then that file gives EIO.
No byte changes, and it reads well a moment later. A query on that day should wait. The control restarts without the fault.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from trial import BRAID, verdict


def play(fault):
    with plain("b/1", "c/1", "a/1") as c:
        assert c.until(lambda: c.run("nodes")[1].count("voter") == 3)
        c.load("a", "other", [1])
        for site, k in ("a", 1), ("b", 10), ("c", 100):
            c.load(site, "t", [k], "day=2027-01-04")
        c.stop("b/1", "c/1")
        (path := c.root / "late" / "day=2027-01-04" / "more.csv").parent.mkdir(parents=True)
        path.write_text("k\n1000\n")
        assert c.run("load", "t", path.parents[1], "--patience", "3s", site="a")[0] not in (0, None)
        c.stop("a/1")
        letters = [word for letter in (c.folder("a/1") / "data/outbox").glob("load-*") for word in ("-P", letter)]
        assert letters

        c.start("a/1", ("sh", "-c", 'sleep 2; exec "$0" "$@"', BRAID))
        c.start("b/1")
        c.start("c/1")
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(c.running["a/1"].pid), *letters, "-e", "trace=read", *["-e", "inject=read:error=EIO"] * fault])
        try:
            c.until(lambda: c.run("nodes", "--patience", "1s", site="a")[0] == 0 or c.running["a/1"].poll() is not None, 20)
        finally:
            tracer.terminate()
            tracer.wait()
        if c.running["a/1"].poll() is not None:  # it may refuse to start
            c.start("a/1")
        assert c.until(lambda: c.sql("SELECT sum(k) FROM other", limit=10)[1] == ["1"], 60)
        time.sleep(5)
        return c.sql("SELECT sum(k) FROM t WHERE day = '2027-01-04'", limit=12), c.run("seal", "t", "day=2027-01-04", "--patience", "3s", site="a", limit=15)[0]


with ThreadPoolExecutor() as both:
    (control, sealed), ((code, rows, error), seal) = both.map(play, [False, True])
assert control[0] is None and "load" in control[2] and sealed != 0, (control, sealed)
verdict(code != 0 and seal != 0, f"without the failed load's 1000, the query exits with {code} and gives {rows} {error}; `seal` exits with {seal}")
