"""A site's only machine is put back from a snapshot, and its `<data>/ledger` is deleted first, as docs/maintenance.md says.

Its `<data>/site-log` is as old as the snapshot, and passes for current. So the site's next loads get positions that the ledger
has marked as published. Each says "loaded" and exits with 0, and its rows are in no answer. The doctor finds nothing.

Loads that are confirmed after the machine is back must count, or be refused, or jobs must wait.
The script deletes every folder that the manual's step names, if the manual is in the working folder.
"""
import re
import shutil
from pathlib import Path

from operating import await_up, copy_folder, shut_down, write
from plain import plain
from trial import eventually, verdict

manual = Path("docs/maintenance.md")
step = re.search(r".*from a snapshot.*", manual.read_text()) if manual.exists() else None
STALE = re.findall(r"<data>/([\w-]+)", step[0] if step else "") or ["ledger"]


def play(puts_back):
    with plain("a/1", "b/1", "c/1") as c:
        write(c, "t/0.csv", [0])
        c.must("load", "t", c.root / "files/t", site="c")
        shut_down(c, "c/1")
        copy_folder(c.folder("c/1"), c.root / "snapshot")
        c.start("c/1")
        await_up(c)
        for k in range(1, 11):
            write(c, f"t/{k}.csv", [k])
            c.must("load", "t", c.root / "files/t", site="c")
            assert c.sql("SELECT count(*) FROM t")[1] == [str(k + 1)]

        shut_down(c, "c/1")
        if puts_back:
            copy_folder(c.root / "snapshot", c.folder("c/1"))
            for name in STALE:
                shutil.rmtree(c.folder("c/1") / "data" / name)
        c.start("c/1")
        await_up(c)
        if puts_back:  # the rows since the snapshot are lost, which braid sees, and they are loaded again
            eventually(lambda: "load-" in c.run("loads", "t", "--lost")[1], "the lost loads were listed")
        c.must("load", "t", c.root / "files/t", site="c")
        c.run("forgo", "t", site="c")
        c.settle()
        assert c.sql("SELECT count(*) FROM t")[1] == ["11"]

        confirmed = [str(k) for k in range(100, 105) if c.run("load", "t", write(c, f"new/{k}.csv", [k]), site="c")[0] == 0]
        code, out, _ = c.answer_or_wait("SELECT k FROM t WHERE k >= 100")
        return confirmed, None if code else sorted(re.findall(r"\b10\d\b", out)), c.run("doctor", "--skip-jobs")[0]


confirmed, found, _ = play(False)
assert len(confirmed) == 5 and found == confirmed, (confirmed, found)
confirmed, found, doctor = play(True)
verdict(found is None or set(confirmed) <= set(found), f"the loads of {confirmed} exited with 0, the table has {found} of them, and the doctor exits with {doctor}")
