"""Three columns are dropped in turn from a table that a site is busy loading. Each drop succeeds at once, but nobody lifts the pause that it asked for.
No site can load the table for 12 s. That doubles with each further drop, up to 96 s, which outlasts the default patience of a load.

Loads should go on once a drop has returned. The control drops a load instead, which needs the same pause.
"""
import itertools
import re
import time
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from trial import verdict

with plain("a/0", "b/0", "c/0") as c:
    serial = itertools.count()

    def load(site, *flags):
        path = c.root / f"scans{(n := next(serial))}.csv"
        path.write_text(f"k\n{n}\n" if n else "k,x,y,z\n0,1,1,1\n")
        return c.run("load", "scans", path, *flags, site=site, limit=120)

    def play(*drop):
        with ThreadPoolExecutor(3) as pool:
            assert all(code == 0 for code, _, _ in pool.map(load, "a" * 30))
            shipping = pool.map(load, "a" * 12)
            c.must("drop", "--table", "scans", *drop)
            began = time.time()
            code, _, error = load("b", "--patience", "20s")
            list(shipping)
        return code, round(time.time() - began, 1), error.split("\n")[0]

    assert load("a")[0] == 0 and load("b")[0] == 0
    first = re.search(r"load-[0-9a-z-]+", load("a", "--json")[1])[0]
    control = play("--load", first)
    assert control[0] == 0, control
    seen = [play("--column", column) for column in "xyz"]
    verdict(all(code == 0 for code, _, _ in seen), f"after each drop had returned, a load at another site gave (exit code, seconds, error) = {seen}; after the control it gave {control}")
