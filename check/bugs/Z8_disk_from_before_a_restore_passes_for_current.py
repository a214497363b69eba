"""A node that comes back with an old disk neither votes nor answers from it (promises 80 and 81).

The data folder of a lone node is copied, without `ledger-mark` and `ledger-era`, as docs/ledger.md says. The ledger is restored once, and a load is confirmed.
Later the old copy is put back. A query must not answer without that load. The control is the same without the restore.
"""
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from signs import answer_of_old_disk, await_mark
from trial import verdict


def play(restored):
    with plain("a/1") as c:
        data = c.folder("a/1") / "data"
        c.load("a", "t", [1], "p=1")
        c.stop()
        subprocess.run(["cp", "-a", data, c.root / "copy"], check=True)
        if restored:
            c.must("restore", "--own-copy", "--config", c.folder("a/1") / "node.yaml")
        c.start("a/1")
        c.load("a", "t", [1000], "p=2")
        await_mark(c, "a/1")
        c.stop()
        shutil.rmtree(data)
        subprocess.run(["cp", "-a", c.root / "copy", data], check=True)
        c.start("a/1")
        return answer_of_old_disk(c, "a/1", "sql", "SELECT sum(k) FROM t"), c.run("doctor", "--patience", "3s")[0]


with ThreadPoolExecutor() as both:
    control, (answer, doctor) = both.map(play, [False, True])
assert control[0] is None and control[1] != 0, control
verdict(answer is None, f"the sum of 1001 gives {answer}; the doctor exits with {doctor}")
