"""Two of three voters lose their copies of the ledger. The third site goes on confirming loads in its own log, as it is meant to.

The operator restores the last backup, sees that it is too old, and goes back to the third member's own copy, as docs/backup.md says.
The first restore has deleted the unpublished loads from the site's log, without a debt. So jobs finish without their rows, and say nothing.

The table must have those rows, as it does if the own copy is restored first, or jobs must wait for them.
"""
import shutil

from operating import go_back, restore, values, write
from plain import plain
from trial import verdict

NODES = "a/1", "b/1", "c/1"


def play(tries_backup):
    with plain(*NODES) as c:
        c.must("load", "t", write(c, "0.csv", [0]), site="c")
        c.must("backup", c.root / "old.backup")
        for k in 1, 2:
            c.must("load", "t", write(c, f"{k}.csv", [k]), site="c")
            assert values(c) == list(range(k + 1))

        c.stop("a/1", "b/1")
        for node in "a/1", "b/1":
            shutil.rmtree(c.folder(node) / "data/ledger")
        for k in 3, 4, 5:
            c.must("load", "t", write(c, f"{k}.csv", [k]), site="c")

        if tries_backup:
            restore(c, "c/1", c.root / "old.backup", nodes=NODES)
            values(c)
            go_back(c, "c/1")
        else:
            restore(c, "c/1", "--own-copy", nodes=NODES)
        return values(c)


assert (found := play(False)) == [0, 1, 2, 3, 4, 5], found
found = play(True)
verdict(found in ([0, 1, 2, 3, 4, 5], None), f"0 to 5 were confirmed before the first restore, and after going back the table has {found}")
