"""A node that comes back with an old disk does not answer from it.

The only voter's data is copied, a load is confirmed, and the node crashes, all between two of its marks. Those are half a second apart, so here
the next is held up, as by a disk that hangs.
"""
import itertools
import os
import shutil
import signal
import subprocess

from plain import plain
from signs import answer_of_old_disk
from trial import verdict

with plain("a/1") as c:
    data, copy = c.folder("a/1") / "data", c.root / "copy"
    memo, pipe, saved = c.folder("a/1") / "ledger-mark", c.root / "pipe", c.root / "ledger-mark"
    c.load("a", "t", [1], "p=0")
    os.link(memo, saved)
    os.mkfifo(pipe)
    pipe.rename(memo)
    for loads in itertools.count(1):  # until the mark that was under way has been written
        os.killpg(c.running["a/1"].pid, signal.SIGSTOP)
        shutil.rmtree(copy, ignore_errors=True)
        copied = subprocess.run(["cp", "-a", data, copy], check=False).returncode == 0
        os.killpg(c.running["a/1"].pid, signal.SIGCONT)
        c.load("a", "t", [1 + loads], f"p={loads}")
        if copied and (copy / "ledger/marks").read_bytes() == (data / "ledger/marks").read_bytes():
            break
    c.stop()
    saved.rename(memo)
    shutil.rmtree(data)
    copy.rename(data)
    c.start("a/1")
    answer = answer_of_old_disk(c, "a/1", "sql", "SELECT count(*) FROM t")
    verdict(answer is None, f"the count of {1 + loads} gives {answer!r}")
