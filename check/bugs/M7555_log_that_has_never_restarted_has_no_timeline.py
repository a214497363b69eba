"""A snapshot is taken of site b's running machine, which has not been restarted since it joined. Later the machine is put back from it, while b is cut off.

Such a log has no timeline, so it is proved by its position alone. A few loads in the dark take it past the position that the ledger has.
Those loads count as published and never reach a job, with no warning. In the control the node had been restarted once before the snapshot, and jobs wait.
"""
import os
import shutil
import signal

from operating import await_up, copy_folder, shut_down, values, write
from plain import plain
from trial import verdict

NEW = list(range(100, 115))


def play(was_restarted):
    with plain("a/1", "b/1", "c/1") as c:
        def load(batch, k):
            c.must("load", "t", write(c, f"batch={batch}/{k}.csv", [k]), site="b")

        if was_restarted:
            shut_down(c, "b/1")
            c.start("b/1")
            await_up(c)
        load("old", 0)
        assert values(c) == [0]
        os.killpg(c.running["b/1"].pid, signal.SIGSTOP)
        copy_folder(c.folder("b/1"), c.root / "snapshot")
        os.killpg(c.running["b/1"].pid, signal.SIGCONT)
        for k in range(1, 7):
            load("between", k)
        c.must("drop", "--table", "t", "--partition", "batch=between")  # so that no rows go with the disk

        c.stop()
        shutil.rmtree(c.folder("b/1"))
        shutil.move(c.root / "snapshot", c.folder("b/1"))
        c.start("b/1")
        for k in NEW:
            load("old", k)
        c.start("a/1")
        c.start("c/1")
        await_up(c)
        return values(c)


assert (control := play(True)) in (None, [0, *NEW]), control
found = play(False)
verdict(found in (None, [0, *NEW]), f"0 and {NEW[0]} to {NEW[-1]} were confirmed, and a job then found {found}")
