"""A passing read error loses nothing, and the ledger starts again as soon as most voters do (promises 20, 22 and 84).

Two of three voters restart, and just then one small file of theirs gives EIO. No byte changes, and it reads well a moment later.
The cluster should then answer by itself; a node that exits is started again, as by the shipped unit. The control restarts without the fault.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from signs import PATIENCE, restart_through_failed_read
from trial import verdict


def play(file):
    with plain("a/1", "b/1", "c/1") as c:
        assert c.until(lambda: "3 of 3 voters" in c.run("doctor")[1])
        c.load("c", "t", [1, 2, 3])
        time.sleep(2)
        c.stop("a/1", "b/1")
        for node in "a/1", "b/1":
            if file:
                restart_through_failed_read(c, node, [c.folder(node) / "data/ledger" / file])
            else:
                c.start(node)
        return c.until(lambda: c.sql("SELECT sum(k) FROM t", site="c", limit=15)[1], PATIENCE)


with ThreadPoolExecutor() as pool:
    control, *seen = pool.map(play, [None, "marks", "seat.json"])
assert control == ["6"], control
verdict(seen == [["6"]] * 2, f"after one failed read of `marks` a query gives {seen[0]}, and after one of `seat.json` {seen[1]}")
