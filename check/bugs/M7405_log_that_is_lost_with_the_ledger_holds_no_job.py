"""The ledger is down, and site c goes on confirming loads in its own log. Then c loses its disk. So has a, so the operator restores b's own copy.

The operator heals all that `braid loads --lost` lists. Jobs then finish without the loads that only c's log had, and say nothing.

They must wait until `braid forgo`, as they do in the control, where a keeps its disk and no restore is needed.
"""
import shutil

from operating import await_up, restore, values, write
from plain import plain
from trial import eventually, verdict

NODES = "a/1", "b/1", "c/1"


def play(lost):
    with plain(*NODES) as c:
        published = write(c, "0.csv", [0])
        c.must("load", "t", published, site="c")
        assert values(c) == [0]
        c.stop("a/1", "b/1")
        for k in 1, 2, 3:
            c.must("load", "t", write(c, f"{k}.csv", [k]), site="c")
        c.stop("c/1")
        for node in lost:
            shutil.rmtree(c.folder(node) / "data")
        if len(lost) > 1:
            restore(c, "b/1", "--own-copy", nodes=NODES)
        else:
            for node in NODES:
                c.start(node)
            await_up(c)
        eventually(lambda: "healed" in c.run("load", "t", published, site="c")[1], "the published load was healed")
        assert "load-" not in c.must("loads", "t", "--lost")
        return values(c)


assert (found := play(["c/1"])) is None, found
found = play(["a/1", "c/1"])
verdict(found in (None, [0, 1, 2, 3]), f"0 to 3 were confirmed, and a job finished with {found}")
