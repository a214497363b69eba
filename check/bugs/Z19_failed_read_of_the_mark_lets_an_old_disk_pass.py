"""A node that comes back with an old disk neither votes nor answers from it (promises 80, 81 and 84).

A lone node's data folder is put back from an old copy, without `ledger-mark`, as docs/ledger.md says. As the node starts, that file gives EIO, and it
reads well a moment later. A query must not answer without the load that the copy lacks. The control has no read error.
"""
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from signs import answer_of_old_disk, await_mark, restart_through_failed_read
from trial import verdict


def play(fault):
    with plain("a/1") as c:
        data = c.folder("a/1") / "data"
        c.load("a", "t", [1], "p=1")
        c.stop()
        subprocess.run(["cp", "-a", data, c.root / "copy"], check=True)
        c.start("a/1")
        c.load("a", "t", [1000], "p=2")
        await_mark(c, "a/1")
        c.stop()
        shutil.rmtree(data)
        subprocess.run(["cp", "-a", c.root / "copy", data], check=True)

        if fault:
            restart_through_failed_read(c, "a/1", [c.folder("a/1") / "ledger-mark"])
        else:
            c.start("a/1")
        return answer_of_old_disk(c, "a/1", "sql", "SELECT sum(k) FROM t")


with ThreadPoolExecutor() as both:
    control, answer = both.map(play, [False, True])
assert control is None, control
verdict(answer is None, f"the sum of 1001 gives {answer}")
