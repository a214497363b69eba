"""A node that comes back with an old disk neither votes nor answers from it (promises 80, 81 and 84).

A lone node's data folder is put back from an old copy, without `ledger-mark`, as docs/ledger.md says. As the node starts, that file gives EIO, and it
reads well some seconds later. A query must not answer without the load that the copy lacks. The control has no read error.
"""
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from trial import BRAID, verdict


def play(fault):
    with plain("a/1") as c:
        data = c.folder("a/1") / "data"
        c.load("a", "t", [1], "p=1")
        c.stop()
        subprocess.run(["cp", "-a", data, c.root / "copy"], check=True)
        c.start("a/1")
        c.load("a", "t", [1000], "p=2")
        time.sleep(2)
        c.stop()
        shutil.rmtree(data)
        subprocess.run(["cp", "-a", c.root / "copy", data], check=True)

        c.start("a/1", ("sh", "-c", 'sleep 2; exec "$0" "$@"', BRAID))
        tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(c.running["a/1"].pid),
                                   "-P", c.folder("a/1") / "ledger-mark", "-e", "trace=read", *["-e", "inject=read:error=EIO"] * fault])
        try:
            time.sleep(7)
        finally:
            tracer.terminate()
            tracer.wait()
        return c.sql("SELECT sum(k) FROM t", limit=15)[:2]


with ThreadPoolExecutor() as both:
    control, (code, rows) = both.map(play, [False, True])
assert control[0] != 0, control
verdict(code != 0, f"the sum of 1001 exits with {code} and gives {rows}")
