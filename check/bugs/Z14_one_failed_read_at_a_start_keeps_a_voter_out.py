"""A passing read error loses nothing, and the ledger starts again as soon as most voters do (promises 20, 22 and 84).

Two of three voters restart, and just then one small file of theirs gives EIO. No byte changes, and it reads well some seconds later.
The cluster should then answer by itself; a node that exits is started again, as by the shipped unit. The control restarts without the fault.
"""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from trial import BRAID, verdict


def play(file):
    with plain("a/1", "b/1", "c/1") as c:
        assert c.until(lambda: "3 of 3 voters" in c.run("doctor")[1])
        c.load("c", "t", [1, 2, 3])
        time.sleep(2)
        c.stop("a/1", "b/1")
        tracers = []
        try:
            for node in "a/1", "b/1":
                c.start(node, ("sh", "-c", 'sleep 2; exec "$0" "$@"', BRAID))
                tracers.append(subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(c.running[node].pid),
                                                 "-P", c.folder(node) / "data/ledger" / file, "-e", "trace=read", "-e", "inject=read:error=EIO"]))
            time.sleep(7)
        finally:
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()
        for node in [node for node, process in c.running.items() if process.poll() is not None]:
            c.start(node)
        return c.until(lambda: c.sql("SELECT sum(k) FROM t", site="c", limit=15)[1], 40)


with ThreadPoolExecutor() as pool:
    control, *seen = pool.map(play, ["none", "marks", "seat.json"])
assert control == ["6"], control
verdict(seen == [["6"]] * 2, f"after one failed read of `marks` a query gives {seen[0]}, and after one of `seat.json` {seen[1]}")
